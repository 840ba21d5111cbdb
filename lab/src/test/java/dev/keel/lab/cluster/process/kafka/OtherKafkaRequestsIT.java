package dev.keel.lab.cluster.process.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What Kafka's real clients are told, when they do something other than produce. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OtherKafkaRequestsIT {
  @AutoClose private final KafkaTestCluster cluster = new KafkaTestCluster();
  private final String topic = cluster.createTopic("unread");

  @Test
  void javasConsumerIsToldThatItIsNotSupported() {
    var partition = new TopicPartition(topic, 0);
    try (var member =
            javaConsumer(Map.of("bootstrap.servers", cluster.listener(0), "group.id", "billing"));
        var loner = javaConsumer(Map.of("bootstrap.servers", cluster.listener(0)))) {
      member.subscribe(List.of(topic));
      assertThatThrownBy(() -> member.poll(TestProcess.PATIENCE))
          .isInstanceOf(UnsupportedVersionException.class);
      loner.assign(List.of(partition));
      assertThatThrownBy(() -> loner.poll(TestProcess.PATIENCE))
          .isInstanceOf(UnsupportedVersionException.class);
      loner.seek(partition, 0);
      assertThatThrownBy(() -> loner.poll(TestProcess.PATIENCE))
          .hasMessageContaining("error code " + Errors.UNSUPPORTED_VERSION.code());
    }
    assertThat(cluster.brokers().logs()).contains("takes only producers");
  }

  @Test
  void librdkafkasConsumerIsToldThatItIsNotSupported() {
    assertThat(cluster.kcat("-G", "billing", topic).finish().stderr())
        .contains("takes only producers");
    for (String start : List.of("beginning", "0")) {
      assertThat(cluster.kcat("-C", "-t", topic, "-o", start).finish().stderr())
          .contains("not supported")
          .doesNotContain("authorization");
    }
  }

  @Test
  void aTransactionalProducerIsToldWhatToRemove() {
    try (var producer = cluster.javaProducer(Map.of("transactional.id", "billing"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasMessageContaining("remove transactional.id");
    }
    assertThat(cluster.kcat("-P", "-t", topic, "-X", "transactional.id=billing").finish().stderr())
        .contains("remove transactional.id");
  }

  @Test
  void anAdminClientSeesTheClusterAsItIsNowAndCannotChangeIt() throws Exception {
    List<String> brief = List.of(cluster.createTopic("brief"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.listener(0)))) {
      assertThat(admin.describeCluster().clusterId().get()).matches("[0-9a-f]{16}");
      assertThat(admin.describeCluster().nodes().get()).hasSize(3);
      assertThat(admin.describeTopics(brief).allTopicNames().get()).containsOnlyKeys(brief);
      assertThat(cluster.kcat("-L", "-t", "brief").finish().lines())
          .anyMatch(line -> line.contains("1 partitions"));

      cluster.keel().admin().deleteTopic("brief").join();

      assertThat(cluster.kcat("-L", "-t", "brief").finish().lines())
          .anyMatch(line -> line.contains("Unknown topic"));
      assertThatThrownBy(admin.describeTopics(brief).allTopicNames()::get)
          .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
      assertThatThrownBy(admin.createTopics(List.of(new NewTopic("new", 1, (short) 1))).all()::get)
          .hasMessageContaining("does not support CREATE_TOPICS");
    }
  }

  @Test
  void aProducersMetadataHasTheClustersId() {
    String program =
        "import sys, confluent_kafka as k; print(k.Producer({'bootstrap.servers': sys.argv[1]}).list_topics().cluster_id)";

    assertThat(
            cluster
                .start(KafkaTestCluster.PYTHON, "-c", program, cluster.listener(0))
                .finish()
                .lines())
        .singleElement()
        .asString()
        .matches("[0-9a-f]{16}");
  }

  @Test
  void aVersionThatKafkaHasDroppedIsLoggedAsTooOld() throws IOException {
    byte[] produceVersion2 = {0, 0, 0, 10, 0, 0, 0, 2, 0, 0, 0, 1, 0, 0};
    try (var client = new RawKafkaClient(cluster.listener(0))) {
      assertThat(client.write(produceVersion2).isClosedByListener()).isTrue();
    }

    assertThat(cluster.brokers().logs()).contains("Produce version 2 is too old");
  }

  private static KafkaConsumer<String, String> javaConsumer(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
