package dev.keel.protocol.codec;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentSignature;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What is decoded from a client's bytes takes bounded memory. */
class ClientInputTest {
  @Test
  void aStreamsRequestKeepsNothingOfItsPaddedFrame() {
    var signature = new SegmentSignature(new TopicName("arrivals"), Bytes.wrap(new byte[32]));
    var segment = new SegmentId(new TopicId(1), 1);
    Bytes plain =
        Frame.CODEC.encode(
            new Notice.Subscribe(1, segment, StepFunction.ZERO, 1, null, 1, signature));
    // Field 2,032, which no frame has, of 2^21 bytes.
    byte[] unknownField = {(byte) 0x82, 0x7F, (byte) 0x80, (byte) 0x80, (byte) 0x80, 1};
    byte[] padded =
        ByteBuffer.allocate(plain.length() + unknownField.length + (1 << 21))
            .put(plain.buffer())
            .put(unknownField)
            .array();

    var decoded = (Notice.Subscribe) Frame.CODEC.decode(new WireInput(Bytes.wrap(padded), 1 << 20));

    assertThat(requireNonNull(decoded.signature()).hmac().array().length).isEqualTo(32);
  }

  @Test
  void aLookUpHasNoMoreSuspectsThanATopicHasRanges() {
    List<SegmentId> suspects =
        LongStream.range(0, 250_000)
            .mapToObj(number -> new SegmentId(new TopicId(1), number))
            .toList();

    var locate =
        new TopicRequest.Locate(new TopicName("arrivals"), null, StepFunction.ZERO, suspects);

    assertThat(locate.suspects().size()).isEqualTo(TopicSettings.MAX_RANGES);
  }

  @Test
  void aSignatureIsShort() {
    assertThatThrownBy(() -> new SegmentSignature(new TopicName("a"), Bytes.wrap(new byte[1000])))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aCursorsTextIsDecodedWithinTheLimitOfAFrame() {
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    LongStream.range(0, 300_000).forEach(id -> positions.put(new TopicId(id), StepFunction.ZERO));
    String text = new DecodedCursor(positions, null).toString();

    assertThatThrownBy(() -> DecodedCursor.parse(text)).isInstanceOf(KeelException.class);
  }
}
