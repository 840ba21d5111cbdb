package dev.keel.lab.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles small offences, to show that each rule can fail, and fails only for its own. */
class ArchitectureRuleTest {
  private final Path directory;
  private final List<String> sources = new ArrayList<>();

  ArchitectureRuleTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @ParameterizedTest
  @CsvSource({
    "client.A, dev.keel.storage.B, MODULES_USE_ONLY_THOSE_BELOW",
    "broker.A, dev.keel.simulator.B, MODULES_USE_ONLY_THOSE_BELOW",
    "lab.checker.A, dev.keel.lab.cluster.B, LAB_PARTS_USE_ONLY_THOSE_BELOW",
    "lab.cluster.A, dev.keel.lab.benchmark.kafka.B, LAB_PARTS_USE_ONLY_THOSE_BELOW",
    "broker.vnode.A, dev.keel.raft.core.RaftNode, ONLY_THE_RAFT_PACKAGES_RUN_A_NODE",
    "client.A, dev.keel.runtime.real.B, ONLY_THE_EDGES_CHOOSE_THE_REAL_RUNTIME",
    "client.A, dev.keel.protocol.A, SHIPPED_CLASS_NAMES_ARE_UNIQUE",
    "client.TopicManager, dev.keel.protocol.B, NAMES_SAY_WHAT_A_CLASS_IS"
  })
  void aForbiddenUseIsCaught(String user, String used, ArchitectureRule rule) throws IOException {
    declare("dev.keel." + user, "new " + used + "();");
    declare(used, "");

    assertThat(brokenRules()).containsExactly(rule);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Thread();",
        "new java.net.Socket();",
        "java.nio.file.Path.of(\"a\");",
        "java.util.concurrent.Executors.newCachedThreadPool();"
      })
  void aThreadSocketOrFileInLogicIsCaught(String statement) throws IOException {
    declare("dev.keel.storage.A", statement);

    assertThat(brokenRules()).containsExactly(ArchitectureRule.LOGIC_HAS_NO_THREAD_SOCKET_OR_FILE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.nanoTime();",
        "java.util.function.LongSupplier clock = System::currentTimeMillis;",
        "java.time.Instant.now();",
        "new java.util.Random();",
        "java.util.Collections.shuffle(java.util.List.of());",
        "java.util.List.of().parallelStream();",
        "java.util.concurrent.CompletableFuture.runAsync(null);"
      })
  void aClockOrChanceInLogicIsCaught(String statement) throws IOException {
    declare("dev.keel.broker.A", statement);

    assertThat(brokenRules())
        .containsExactly(ArchitectureRule.LOGIC_HAS_NO_CLOCK_OR_CHANCE_OF_ITS_OWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "public interface A { void act(dev.keel.protocol.B b); }",
        "public interface A { java.util.List<dev.keel.runtime.D> all(); }",
        "public interface A { record Nested(dev.keel.client.internal.E[] all) {} }",
        "public class A extends dev.keel.protocol.B {}"
      })
  void anInternalTypeInTheClientApiIsCaught(String source) throws IOException {
    declare("dev.keel.protocol.B", "");
    declare("dev.keel.runtime.D", "");
    declare("dev.keel.client.internal.E", "");
    declare("dev.keel.client.C", "new dev.keel.protocol.B();");
    write("dev.keel.client", "A", source);

    assertThat(brokenRules())
        .containsExactly(ArchitectureRule.THE_CLIENT_API_NAMES_NO_INTERNAL_TYPE);
  }

  @Test
  void aCycleWithAParentPackageIsCaught() throws IOException {
    declare("dev.keel.broker.A", "new dev.keel.broker.topic.B();");
    declare("dev.keel.broker.topic.B", "new dev.keel.broker.A();");

    assertThat(brokenRules()).containsExactly(ArchitectureRule.PACKAGES_HAVE_NO_CYCLES);
  }

  @Test
  void aPackageWithNoDescriptionIsCaught() throws IOException {
    write("dev.keel.broker", "A", "class A {}");

    assertThat(brokenRules()).containsExactly(ArchitectureRule.PACKAGES_EXPLAIN_THEMSELVES);
  }

  @Test
  void whatIsAllowedPasses() throws IOException {
    declare("dev.keel.raft.core.RaftNode", "");
    declare("dev.keel.runtime.real.C", "new Thread(); System.nanoTime();");
    declare(
        "dev.keel.broker.raft.A", "new dev.keel.raft.core.RaftNode(); new java.util.Random(7);");
    declare("dev.keel.client.internal.InternalClient", "new dev.keel.runtime.real.C();");

    assertThat(brokenRules()).isEmpty();
  }

  private void declare(String name, String statements) throws IOException {
    String in = name.substring(0, name.lastIndexOf('.'));
    String simple = name.substring(in.length() + 1);
    write(in, simple, "public class " + simple + " { void act() { " + statements + " } }");
    write(in, "package-info", "");
  }

  private void write(String in, String file, String body) throws IOException {
    Path path = Files.createDirectories(directory.resolve(in)).resolve(file + ".java");
    sources.add(Files.writeString(path, "package " + in + "; " + body).toString());
  }

  private List<ArchitectureRule> brokenRules() {
    List<String> arguments = new ArrayList<>(sources);
    arguments.addAll(List.of("-proc:none", "-Xpkginfo:always", "-d", directory.toString()));
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, arguments.toArray(String[]::new))).isZero();
    var classes = new ClassFileImporter().importPath(directory.resolve("dev"));
    return Stream.of(ArchitectureRule.values())
        .filter(rule -> !rule.breachesIn(classes).isEmpty())
        .toList();
  }
}
