package dev.keel.lab.cluster.process.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/**
 * The samples of docs/java-client.md, run as written but for the port, with only the client's jars.
 */
class JavaSamplesIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home"));
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  /** What the samples leave to the reader. */
  private static final String PROGRAM =
      """
      import dev.keel.client.*;
      import dev.keel.common.*;
      import java.time.*;
      import java.util.*;
      import java.util.concurrent.*;

      class Sample {
        static KeelClient keel = KeelClient.connect("localhost:7400");
        static Sample bills = new Sample();
        static boolean running = true;
        static String saved;

        void insertIfAbsent(String id, Bytes value) {
          System.out.println("billed " + value.toUtf8());
        }

        public static void main(String[] arguments) {
          SAMPLE
        }
      }
      """;

  @Test
  void everySampleDoesWhatItsTextSays() throws IOException {
    List<String> samples =
        JAVA_BLOCK
            .matcher(Files.readString(HOME.resolve("docs/java-client.md")))
            .results()
            .map(block -> block.group(1))
            .toList();
    assertThat(samples).hasSize(5);
    assertThat(samples.get(1).lines()).hasSizeLessThan(15);

    try (DevClusterFixture cluster = DevClusterFixture.start();
        KeelClient keel = KeelClient.connect(cluster.servers())) {
      assertThat(run(cluster, samples.get(0)).finish().lines()).isEmpty();
      keel.admin().createTopic("arrivals.dead", TopicSettings.DEFAULT).join();
      List<TestProcess> running = new ArrayList<>();
      for (String sample : samples.subList(1, 5)) {
        running.add(run(cluster, sample));
      }

      running.get(0).awaitOutput("billed berth 4");
      assertThat(
              Deadline.after(TestProcess.PATIENCE)
                  .await(() -> keel.admin().describeGroup("billing").join().lagRecords() == 0))
          .isTrue();
      try (Reader dead = keel.read("arrivals.dead", Start.EARLIEST).join()) {
        assertThat(
                dead.poll(1, TestProcess.PATIENCE)
                    .join()
                    .records()
                    .getFirst()
                    .headers()
                    .get("keel-error"))
            .endsWith("There is no tariff for berth 4");
      }
      running.get(2).awaitOutput("billed berth 4");
      assertThat(running.get(3).finish().lines()).containsExactly("berth 4");
    }
  }

  @Test
  void theArtifactHasJavadocAndBringsNoneOfTheBroker() throws IOException {
    assertThat(entriesOf(artifact("-javadoc.jar")))
        .contains("dev/keel/client/Subscriber.html", "dev/keel/common/KeelException.html")
        .noneMatch(name -> name.contains("internal"));
    for (String jar : classpath().split(File.pathSeparator, -1)) {
      assertThat(entriesOf(jar))
          .noneMatch(name -> name.matches("dev/keel/(broker|raft|storage|gateway|cli)/.*"));
    }
  }

  private static TestProcess run(DevClusterFixture cluster, String sample) throws IOException {
    Path source = Files.createTempFile(cluster.sandbox().directory(), "Sample", ".java");
    Files.writeString(
        source, PROGRAM.replace("SAMPLE", sample).replace("localhost:7400", cluster.servers()));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return cluster
        .sandbox()
        .start(
            Map.of(),
            List.of(java, "-XX:TieredStopAtLevel=1", "-cp", classpath(), source.toString()));
  }

  private static String classpath() throws IOException {
    return artifact(".jar")
        + File.pathSeparator
        + Files.readString(HOME.resolve("client/target/classpath.txt"));
  }

  private static String artifact(String suffix) {
    return HOME.resolve("client/target/keel-client-" + System.getProperty("keel.version") + suffix)
        .toString();
  }

  private static List<String> entriesOf(String jar) throws IOException {
    try (ZipFile zip = new ZipFile(jar)) {
      return zip.stream().map(ZipEntry::getName).toList();
    }
  }
}
