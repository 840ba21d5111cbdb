package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:1,[::1]:2",
        " a:1 , [::1]:2 ",
        "a:1 [::1]:2",
        ",a:1,,[::1]:2,",
        "\uFEFFa:1\r\n[::1]:2\r\n"
      })
  void commasOrSpacesSeparateAList(String text) {
    assertThat(Address.parseAll(text)).containsExactly(new Address("a", 1), new Address("::1", 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"keel_a.svc.:7400", "0.0.0.0:1", "[::]:65535", "[fe80::1%eth0]:7400"})
  void anAddressIsShownAsItWasWritten(String text) {
    assertThat(Address.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      alpha              | a port
      alpha:             | a port
      alpha:70000        | 65535
      :7400              | a host
      http://alpha:7400  | no scheme
      alpha:7400/        | or path
      ::1:7400           | brackets
      fe80::1            | brackets
      a:7400;b:7400      | commas
      ,                  | HOST:PORT
      """)
  void aRefusalNamesItsCause(String text, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parseAll(text))
        .withMessageContainingAll(text, cause);
  }

  @Test
  void aListIsNotTakenForOneHost() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parse("a:1,b:2"))
        .withMessageContaining("one HOST:PORT");
  }
}
