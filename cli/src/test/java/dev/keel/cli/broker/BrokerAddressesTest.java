package dev.keel.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.cluster.Address;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerAddressesTest {
  private static final List<Address> SEEDS = Address.parseAll("127.0.0.1:7400");

  @ParameterizedTest
  @CsvSource({
    "a:1,       ,    ,          a:1,         a:2,       a:2",
    "0.0.0.0:1, ,    ,          127.0.0.1:1, 0.0.0.0:2, 127.0.0.1:2",
    "[::]:1,    b:9, ,          b:9,         [::]:2,    b:2",
    "a:1,       b:9, 0.0.0.0:5, b:9,         0.0.0.0:5, b:5",
    "a:1,       ,    c:5,       a:1,         c:5,       c:5"
  })
  void whatIsLeftOutFollowsFromWhatIsGiven(
      String listen,
      @Nullable String advertise,
      @Nullable String http,
      String advertised,
      String web,
      String advertisedWeb) {
    BrokerAddresses found =
        BrokerAddresses.of(Address.parse(listen), given(advertise), given(http), SEEDS);

    assertThat(Stream.of(found.advertised(), found.http(), found.advertisedHttp()))
        .map(Address::toString)
        .containsExactly(advertised, web, advertisedWeb);
  }

  @Test
  void aWildcardIsNeverAdvertised() {
    Address any = Address.parse("0.0.0.0:1");

    assertThatThrownBy(() -> BrokerAddresses.of(any, any, null, SEEDS))
        .hasMessageContaining("--advertise");
  }

  private static @Nullable Address given(@Nullable String text) {
    return text == null ? null : Address.parse(text);
  }
}
