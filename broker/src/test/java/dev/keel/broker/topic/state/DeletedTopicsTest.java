package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import org.junit.jupiter.api.Test;

class DeletedTopicsTest {
  private static final TopicId STRANGER = new TopicId(-1);

  @Test
  void aTopicThatIsForgottenStillCountsAsDeleted() {
    int topics = 3 * DeletedTopics.REMEMBERED;
    DeletedTopics deleted = DeletedTopics.NONE;
    for (int i = 0; i < topics; i++) {
      long version = 1 + i * 7L % topics;
      deleted = deleted.with(new TopicName("t" + i), new TopicId(version), version);
    }

    assertThat(deleted.latest()).hasSize(DeletedTopics.REMEMBERED);
    for (long version = 1; version <= topics; version++) {
      assertThat(deleted.mayInclude(new TopicId(version), version)).isTrue();
    }
    assertThat(deleted.mayInclude(STRANGER, topics - DeletedTopics.REMEMBERED + 1)).isFalse();
  }

  @Test
  void anyTopicFromBeforeARecoveryMayHaveBeenDeleted() {
    DeletedTopics deleted = DeletedTopics.NONE.afterRecovery(100);

    assertThat(deleted.mayInclude(STRANGER, 99)).isTrue();
    assertThat(deleted.mayInclude(STRANGER, 101)).isFalse();
  }
}
