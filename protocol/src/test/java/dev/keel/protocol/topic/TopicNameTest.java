package dev.keel.protocol.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.access.NamePattern;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopicNameTest {
  static List<String> legalInKafka() {
    return List.of("_audit", "__debezium-heartbeat.db", "-x", ".hidden", "...", "a".repeat(249));
  }

  static List<String> illegalInKafka() {
    return List.of("", ".", "..", "a b", "a/b", "a*", "Tromsø", "a".repeat(250));
  }

  @ParameterizedTest
  @MethodSource("legalInKafka")
  void aNameThatKafkaAllowsCanNameATopicAndItsRights(String name) {
    assertThat(new TopicName(name)).hasToString(name);
    assertThat(NamePattern.parse(name).matches(name)).isTrue();
    assertThat(NamePattern.parse(name.charAt(0) + "*").matches(name)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("illegalInKafka")
  void aNameThatKafkaRefusesIsRefusedWithTheRule(String name) {
    assertThatThrownBy(() -> new TopicName(name))
        .hasMessageContaining("cannot name a topic: use up to 249");
  }
}
