package dev.keel.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.protocol.Bytes;
import java.util.List;

/** How a command ended, and what it printed. */
public record Ran(int status, Bytes output, String stderr) {
  public String stdout() {
    return output.toUtf8();
  }

  /** The lines on standard output, from a command that must have succeeded. */
  public List<String> lines() {
    assertThat(status).as(stderr).isZero();
    return stdout().lines().toList();
  }

  /** The JSON on standard output, from a command that must have succeeded. */
  public JsonNode json() {
    return Unchecked.get(() -> new ObjectMapper().readTree(String.join("\n", lines())));
  }

  /** The one sentence of a command that must have failed with this status. */
  public String sentence(int expectedStatus) {
    assertThat(status).as(stderr).isEqualTo(expectedStatus);
    assertThat(stderr).hasLineCount(1).endsWith(".\n").doesNotContain("Exception");
    return stderr.strip();
  }
}
