package dev.keel.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.cluster.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ExposureCheckTest {
  private static final Address LOOPBACK = new Address("127.0.0.1", 7400);

  private final ExposureCheck exposure = new ExposureCheck();

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "127.9.9.9", "::1", "localhost"})
  void loopbackNeedsNothing(String host) {
    assertThatCode(() -> exposure.check(List.of(new Address(host, 1)), false, false))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0", "::", "192.0.2.1"})
  void anyOtherListenerNeedsBothTlsAndTokensOrElseTheFlag(String host) {
    List<Address> listeners = List.of(LOOPBACK, new Address(host, 1));

    exposure.check(listeners, true, true);
    assertThatThrownBy(() -> exposure.check(listeners, false, false))
        .hasMessageContaining("--insecure");
    assertThatThrownBy(() -> exposure.check(listeners, true, false))
        .hasMessageContaining("without access tokens:");
    assertThatThrownBy(() -> exposure.check(listeners, false, true))
        .hasMessageContaining("without TLS:");

    exposure.insecure = true;
    exposure.check(listeners, false, false);
  }

  @Test
  void theFlagAndItsVariableTogetherDoNotCancel() {
    new CommandLine(exposure).setDefaultValueProvider(flag -> "true").parseArgs("--insecure");

    assertThat(exposure.insecure).isTrue();
  }
}
