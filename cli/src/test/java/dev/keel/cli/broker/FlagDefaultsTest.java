package dev.keel.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ErrorReporter;
import dev.keel.cli.terminal.TypedPath;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class FlagDefaultsTest {
  private final Map<String, String> environment = new HashMap<>();
  private final BrokerCommand broker = new BrokerCommand();
  private final Path file;

  FlagDefaultsTest(@TempDir Path scratch) {
    file = scratch.resolve("broker.conf");
    environment.put("KEEL_CONFIG", file.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data=d",
        "data=d  # the SSD",
        "data=d\t; the SSD",
        "data=d // it's the SSD",
        "data=\"d\"",
        "data='d' # the 'SSD'",
        "  data = d  ",
        "data: d",
        "data d",
        "\uFEFFdata=d\r",
        "# note\r\n\r\ndata=d\u00A0",
        "data=d\ndata=d"
      })
  void aLineAsPeopleWriteItNamesTheSameDirectory(String line) throws IOException {
    save(line, UTF_8);

    assertThat(errorOf()).isEmpty();
    assertThat(broker.data).isEqualTo(Path.of("d"));
    assertThat(broker.seeds).containsExactly(new Address("a", 1), new Address("b", 2));
  }

  @Test
  void quotesKeepWhatWouldBeAComment() throws IOException {
    save("data=\"disk #1\\a\" # the SSD", UTF_8);

    assertThat(errorOf()).isEmpty();
    assertThat(broker.data).isEqualTo(Path.of("disk #1\\a"));
  }

  @Test
  void aTildeIsTheHomeDirectory() throws IOException {
    save("data=~/d", UTF_8);

    assertThat(errorOf()).isEmpty();
    assertThat(broker.data).isAbsolute().isEqualTo(TypedPath.parse("~").resolve("d"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      data=            | no value
      data             | no value
      data=""          | no value
      data= # the SSD  | comment
      data=d#the SSD   | comment
      data=d;          | stray
      data==d          | stray
      data="d          | quote
      data=“d”         | quote
      data=C:\\temp    | backslash
      data=$HOME/d     | in full
      data=${NO_SUCH}/d | in full
      data=~keel/d     | in full
      DATA=d           | write data
      lost_after=5m    | write lost-after
      config=other     | no setting
      [broker]         | name=value
      """)
  void aLineInDoubtIsRefusedByItsNumber(String line, String cause) throws IOException {
    save("# alpha\n" + line, UTF_8);

    assertThat(errorOf()).contains("line 2 of " + file, cause);
  }

  @Test
  void twoValuesOfOneSettingAreRefused() throws IOException {
    save("data=d\ndata=e", UTF_8);

    assertThat(errorOf()).contains("line 1", "line 2", "keep one");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "ISO-8859-1"})
  void anotherEncodingIsRefused(Charset encoding) throws IOException {
    save("data=données", encoding);

    assertThat(errorOf()).contains("save it as UTF-8", "KEEL_CONFIG");
  }

  @Test
  void aDirectoryWhoseNameHasTheCommentIsNotLeftBehind() throws IOException {
    save("data=" + Files.createDirectory(file.resolveSibling("d # the SSD")), UTF_8);

    assertThat(errorOf()).contains("d # the SSD' exists too", "line 1");
  }

  @Test
  void aVariableLosesItsQuotesAndCarriageReturn() throws IOException {
    save("data=d", UTF_8);
    environment.put("KEEL_DATA", "\"e\"\r");

    assertThat(errorOf()).isEmpty();
    assertThat(broker.data).isEqualTo(Path.of("e"));
  }

  @Test
  void theClientsListOfBrokersOpensNoListener() throws IOException {
    save("data=d", UTF_8);
    environment.put("KEEL_GRPC", "a:7500,b:7500");

    assertThat(errorOf()).isEmpty();
    assertThat(broker.grpc).isNull();
  }

  @Test
  void anErrorNamesTheVariableOnlyIfTheValueCameFromIt() throws IOException {
    save("data=d", UTF_8);
    environment.put("KEEL_GRPC_LISTEN", "nowhere");

    assertThat(errorOf()).contains("'nowhere'", "--grpc is from KEEL_GRPC_LISTEN");
    assertThat(errorOf("--grpc", "typed")).contains("'typed'").doesNotContain("KEEL_");
  }

  private void save(String lines, Charset encoding) throws IOException {
    Files.writeString(file, lines + "\nlisten=a:1\nseeds=a:1 , b:2,\n", encoding);
  }

  /** Reads the flags, and starts no broker. */
  private String errorOf(String... arguments) {
    var error = new StringWriter();
    CommandLine command = new CommandLine(broker);
    ArgumentConverters.register(command);
    command
        .setDefaultValueProvider(new FlagDefaults(environment))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setErr(new PrintWriter(error))
        .setParameterExceptionHandler((e, typed) -> ErrorReporter.badUsage(e))
        .setExecutionStrategy(parsed -> 0)
        .execute(arguments);
    return error.toString();
  }
}
