package dev.keel.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.access.AccessSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
  private static final AccessSecret SECRET = AccessSecret.generate(7, new Random(1));

  private final Path file;

  TokenFileTest(@TempDir Path scratch) {
    file = scratch.resolve("ops.token");
  }

  @ParameterizedTest
  @ValueSource(strings = {"@", "\uFEFF@\r\n", "\n \t@\u00A0\n\n", "# ops\n\"@\" # since May\n"})
  void whatSurroundsATokenIsPassedOver(String saved) throws IOException {
    Files.writeString(file, saved.replace("@", SECRET.reveal()));

    assertThat(TokenFile.read(file)).containsExactly(SECRET);
  }

  @Test
  void aProgramMayPassAFilesWholeText() {
    assertThat(AccessSecret.parse("\uFEFF" + SECRET.reveal() + "\r\n")).isEqualTo(SECRET);
  }

  @Test
  void aRefusalNamesTheCauseAndNotTheContents() throws IOException {
    assertThatThrownBy(() -> TokenFile.read(file)).hasMessageContaining("does not exist");

    Files.writeString(file, SECRET.reveal(), UTF_16LE);
    assertThatThrownBy(() -> TokenFile.read(file)).hasMessageContaining("UTF-16");

    Files.writeString(file, "\nBearer " + SECRET.reveal());
    assertThatThrownBy(() -> TokenFile.read(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining(SECRET.reveal());
  }
}
