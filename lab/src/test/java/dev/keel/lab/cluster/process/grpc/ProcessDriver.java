package dev.keel.lab.cluster.process.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.io.BufferedReader;
import java.io.PrintStream;
import java.util.Locale;

/** A process that makes one call at a time with a language's client, as told by lines of JSON. */
final class ProcessDriver implements ClientDriver {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Process process;
  private final PrintStream calls;
  private final BufferedReader answers;

  ProcessDriver(ClientRuntime runtime, String servers) {
    var builder =
        new ProcessBuilder(runtime.script("driver")).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(runtime.environment(servers));
    process = Unchecked.get(builder::start);
    calls = new PrintStream(process.getOutputStream(), true, UTF_8);
    answers = process.inputReader(UTF_8);
  }

  @Override
  public JsonNode call(Object... nameAndArguments) {
    calls.println(Unchecked.get(() -> JSON.writeValueAsString(nameAndArguments)));
    JsonNode answer =
        Unchecked.get(
            () -> JSON.readTree(requireNonNull(answers.readLine(), "The driver has ended.")));
    if (answer.has("code")) {
      throw new KeelException(
          ErrorCode.valueOf(answer.get("code").asText()),
          Outcome.valueOf(answer.get("outcome").asText().toUpperCase(Locale.ROOT)),
          answer.get("message").asText());
    }
    return answer.get("ok");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
