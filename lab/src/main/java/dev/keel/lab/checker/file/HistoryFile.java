package dev.keel.lab.checker.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.common.KeelException;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads a history, a line at a time. */
public final class HistoryFile {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private HistoryFile() {}

  public static void write(History history, Path file) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (Operation operation : history.operations()) {
        out.write(JSON.writeValueAsString(HistoryPrinter.print(operation)));
        out.write('\n');
      }
    }
  }

  /** Fails with an {@link IllegalArgumentException} at the first line that makes no sense. */
  public static History read(Path file) throws IOException {
    List<Operation> operations = new ArrayList<>();
    HistoryParser parser = new HistoryParser();
    try (BufferedReader in = Files.newBufferedReader(file)) {
      int number = 1;
      for (String line = in.readLine(); line != null; line = in.readLine(), number++) {
        try {
          if (!line.isBlank()) {
            operations.add(parser.parse(JSON.readTree(line)));
          }
        } catch (JsonProcessingException e) {
          throw new IllegalArgumentException(
              "Line %d of %s is not JSON.".formatted(number, file), e);
        } catch (IllegalArgumentException | KeelException e) {
          throw new IllegalArgumentException(
              "Line %d of %s: %s".formatted(number, file, e.getMessage()), e);
        }
      }
    }
    return new History(operations);
  }
}
