package dev.keel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class JsonBodyParserTest {
  @Test
  void anOverlongCharacterIsRefusedAndNotChanged() {
    assertThat(JsonBodyParser.parse("The body", quoted("c3b8")).asText()).isEqualTo("ø");
    assertThatThrownBy(() -> JsonBodyParser.parse("The body", quoted("e080af")))
        .hasMessageContaining("UTF-8");
  }

  private static Bytes quoted(String hex) {
    return Bytes.wrap(HexFormat.of().parseHex("22" + hex + "22"));
  }
}
