package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each case takes milliseconds, and without aliases over ten minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TopicAliasesTest {
  private static final int TOPICS = 32_000;

  @Test
  void aProduceRequestWhoseTopicsHaveOneHashCodeIsRead() {
    ByteBuffer frame = ByteBuffer.allocate(1 << 20);
    frame.putShort((short) -1).putShort((short) 1).putInt(1_000).putInt(TOPICS);
    for (int i = 0; i < TOPICS; i++) {
      frame.putShort((short) 1).put((byte) 'a').putInt(0);
    }

    var request =
        (ProduceRequest) new BoundedRequestReader(frame.flip()).parse(ApiKeys.PRODUCE, (short) 7);

    assertThat(request.data().topicData().stream().map(topic -> topic.name()).toList())
        .isEqualTo(Collections.nCopies(TOPICS, "a"));
  }

  @Test
  void aRequestForOffsetsIsReadOnlyIfItIsShort() {
    assertThat(listOffsets(100).parse(ApiKeys.LIST_OFFSETS, (short) 1)).isNotNull();
    assertThatThrownBy(() -> listOffsets(20_000).parse(ApiKeys.LIST_OFFSETS, (short) 1))
        .hasMessageContaining("too many partitions");
  }

  /** "Aa" and "BB" have one hash code, and so have all the names that are made of them. */
  private static BoundedRequestReader listOffsets(int topics) {
    ByteBuffer frame = ByteBuffer.allocate(1 << 20).putInt(-1).putInt(topics);
    for (int i = 0; i < topics; i++) {
      String name = Integer.toBinaryString(1 << 15 | i).replace("0", "Aa").replace("1", "BB");
      frame.putShort((short) name.length()).put(name.getBytes(UTF_8));
      frame.putInt(1).putInt(0).putLong(0);
    }
    return new BoundedRequestReader(frame.flip());
  }

  @Test
  void aResponseIsFilledWithSuchTopics() {
    var response = new ProduceResponseData();

    TopicAliases.fill(
        response.responses(),
        Stream.generate(() -> new TopicProduceResponse().setName("a")).limit(TOPICS).toList(),
        TopicProduceResponse::name,
        TopicProduceResponse::setName);

    assertThat(response.responses().stream().map(TopicProduceResponse::name).toList())
        .isEqualTo(Collections.nCopies(TOPICS, "a"));
  }
}
