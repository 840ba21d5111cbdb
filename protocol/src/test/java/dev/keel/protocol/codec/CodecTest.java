package dev.keel.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Samples.Call;
import dev.keel.protocol.codec.Samples.Everything;
import dev.keel.protocol.codec.Samples.Packed;
import dev.keel.protocol.codec.Samples.Scalars;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  record Old(long id, String name) {}

  record New(long id, String name, int count, List<String> tags, Bytes data, @Nullable Term term) {}

  record Needy(long id, String name, Term term) {}

  record Collected(List<String> list, Map<String, Integer> map) {}

  record Unencodable(double ratio) {}

  sealed interface Colliding {}

  @Tag(1)
  record First() implements Colliding {}

  @Tag(1)
  record Second() implements Colliding {}

  sealed interface Untagged {}

  record Only() implements Untagged {}

  @Provide
  Arbitrary<Everything> everything() {
    return Samples.everything();
  }

  @Provide
  Arbitrary<Scalars> scalars() {
    return Samples.scalars();
  }

  @Property
  void whatIsEncodedIsDecoded(@ForAll("everything") Everything value) {
    assertThat(reread(value, Everything.class, Everything.class)).isEqualTo(value);
  }

  @Property
  void packedNumbersSurvive(@ForAll long[] numbers) {
    assertThat(reread(new Packed(numbers), Packed.class, Packed.class).numbers())
        .isEqualTo(numbers);
  }

  @Property
  void readsWhatProtocolBuffersWrites(@ForAll("scalars") Scalars value) throws IOException {
    var buffer = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(buffer);
    out.writeFixed64(90, 1);
    out.writeEnum(6, Arrays.asList(ErrorCode.values()).indexOf(value.code()));
    out.writeBool(1, value.flag());
    out.writeSInt32(2, value.small());
    out.writeSInt64(3, value.large());
    out.writeFixed32(91, 1);
    out.writeString(4, value.text());
    out.writeByteArray(5, value.bytes().toArray());
    out.flush();

    assertThat(Codec.of(Scalars.class).decode(Bytes.wrap(buffer.toByteArray()))).isEqualTo(value);
  }

  @Test
  void writesWhatProtocolBuffersWould() throws IOException {
    var buffer = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(buffer);
    out.writeSInt64(1, -1);
    out.writeString(2, "größe");
    out.writeSInt64(3, Long.MIN_VALUE);
    out.flush();

    Bytes encoded = Codec.of(Needy.class).encode(new Needy(-1, "größe", new Term(Long.MIN_VALUE)));

    assertThat(encoded.toArray()).isEqualTo(buffer.toByteArray());
  }

  @Property
  void anOldReaderSkipsNewComponents(@ForAll long id, @ForAll String name, @ForAll int count) {
    var value = new New(id, name, count, List.of(name), Bytes.utf8(name), new Term(id));

    assertThat(reread(value, New.class, Old.class)).isEqualTo(new Old(id, name));
  }

  @Property
  void aNewReaderDefaultsMissingComponents(@ForAll long id, @ForAll String name) {
    assertThat(reread(new Old(id, name), Old.class, New.class))
        .isEqualTo(new New(id, name, 0, List.of(), Bytes.EMPTY, null));
  }

  @Test
  void theKindOfAMessageIsKnownWithoutDecodingIt() {
    for (Frame frame :
        List.of(
            new Frame.Ping(), new Notice.Cancel(7), new Notice.Deliver(1, List.of(), 2, true))) {
      assertThat(Frame.CODEC.kindOf(Frame.CODEC.encode(frame))).isEqualTo(frame.getClass());
    }
  }

  @Test
  void aMissingRecordHasNoDefault() {
    assertThatThrownBy(() -> reread(new Old(1, "a"), Old.class, Needy.class))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("term");
  }

  @Test
  void decodedBytesShareTheInput() {
    Codec<New> codec = Codec.of(New.class);
    Bytes encoded = codec.encode(new New(1, "a", 2, List.of(), Bytes.utf8("payload"), null));

    assertThat(codec.decode(encoded).data().array()).isSameAs(encoded.array());
  }

  @Property
  void aBufferServesOneValueAfterAnother(
      @ForAll("everything") Everything first, @ForAll("everything") Everything second) {
    Codec<Everything> codec = Codec.of(Everything.class);
    WireOutput buffer = new WireOutput();

    assertThat(codec.encode(first, buffer)).isEqualTo(codec.encode(first));
    assertThat(codec.encode(second, buffer)).isEqualTo(codec.encode(second));
  }

  @Test
  void collectionsKeepTheirOrderAndCannotBeChanged() {
    Map<String, Integer> map = new LinkedHashMap<>();
    List.of("z", "a", "m").forEach(key -> map.put(key, 0));

    var read = reread(new Collected(List.of("x"), map), Collected.class, Collected.class);

    assertThat(read.map().keySet()).containsExactly("z", "a", "m");
    assertThat(read.map()).isUnmodifiable();
    assertThat(read.list()).isUnmodifiable();
  }

  @Test
  void typesWithNoEncodingAreRefused() {
    assertThatThrownBy(() -> Codec.of(Colliding.class)).hasMessageContaining("same tag");
    assertThatThrownBy(() -> Codec.of(Untagged.class)).hasMessageContaining("needs a @Tag");
    assertThatThrownBy(() -> Codec.of(Unencodable.class).schema())
        .hasMessage("double has no encoding.");
  }

  @Test
  void theSchemaShowsTheLayout() {
    assertThat(Codec.of(Call.class).schema())
        .isEqualTo(
            """
            protocol.codec.Samples.Call - oneof
            protocol.codec.Samples.Call 001 protocol.codec.Samples.Put
            protocol.codec.Samples.Call 002 protocol.codec.Samples.Ping
            protocol.codec.Samples.Call 300 protocol.codec.Samples.Forward
            protocol.codec.Samples.Forward - record
            protocol.codec.Samples.Forward 001 call protocol.codec.Samples.Call
            protocol.codec.Samples.Ping - record
            protocol.codec.Samples.Put - record
            protocol.codec.Samples.Put 001 value string
            """);
  }

  private static <A, B> B reread(A value, Class<A> written, Class<B> read) {
    return Codec.of(read).decode(Codec.of(written).encode(value));
  }
}
