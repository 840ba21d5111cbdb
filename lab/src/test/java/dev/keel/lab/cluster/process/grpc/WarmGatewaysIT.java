package dev.keel.lab.cluster.process.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A first call's delay is counted in the classes that it loads, which no busy machine changes. */
@Timeout(300)
class WarmGatewaysIT {
  private static final Pattern GRPC = Pattern.compile("] (io.grpc|io.netty.handler|com.google)");
  private static final Pattern KAFKA = Pattern.compile("] org.apache.kafka");

  @TempDir private Path logs;

  @Test
  void aBrokerThatIsReadyHasFewClassesLeftToLoadForItsFirstProducers()
      throws IOException, StatusException, InterruptedException {
    var logging = Map.of("KEEL_JAVA_OPTS", "-Xlog:class+load:file=" + logs.resolve("%p"));
    try (var cluster = DevClusterFixture.start(3, logging);
        var caller = new GrpcCaller(cluster.grpc(0))) {
      Path log = logs.resolve(Long.toString(cluster.brokers().getFirst().pid()));
      long grpcBefore = count(GRPC, log);
      long kafkaBefore = count(KAFKA, log);

      caller.createTopic("arrivals");
      caller.produce(GrpcCaller.numbered("arrivals", 0, 1));
      var text = new StringSerializer();
      try (var producer =
          new KafkaProducer<>(Map.of("bootstrap.servers", cluster.kafka(0)), text, text)) {
        assertThat(producer.partitionsFor("arrivals")).hasSize(1);
      }

      assertThat(count(GRPC, log) - grpcBefore).as("gRPC's classes").isLessThan(200);
      assertThat(count(KAFKA, log) - kafkaBefore).as("Kafka's classes").isLessThan(200);
    }
  }

  private static long count(Pattern classes, Path log) throws IOException {
    return Files.readAllLines(log).stream().filter(classes.asPredicate()).count();
  }
}
