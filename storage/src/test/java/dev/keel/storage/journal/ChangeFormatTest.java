package dev.keel.storage.journal;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ChangeFormatTest {
  @Test
  void aDescriptorsLengthIsNotTrusted() {
    ByteBuffer change = ByteBuffer.allocate(100);
    var segment = new SegmentId(new TopicId(1), 1);
    ChangeFormat.put(change, new SegmentChange.Describe(segment, Bytes.EMPTY));
    change.putInt(SegmentChange.PREFIX_BYTES, Integer.MAX_VALUE).flip();

    assertThatThrownBy(() -> ChangeFormat.get(change)).isInstanceOf(BufferUnderflowException.class);
  }
}
