package dev.keel.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.keel.common.Bytes;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.codec.Samples.Everything;
import dev.keel.protocol.codec.Samples.Packed;
import dev.keel.protocol.codec.Samples.Scalars;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedInputTest {
  record Chain(@Nullable Chain next) {}

  record WithOutcome(Outcome outcome) {}

  @Provide
  Arbitrary<Everything> everything() {
    return Samples.everything();
  }

  @Property(tries = 5000)
  void randomBytesAreDecodedOrMalformed(@ForAll byte[] bytes) {
    for (Class<?> type : List.of(Everything.class, Packed.class, ClusterView.class)) {
      assertDecodedOrMalformed(type, Bytes.wrap(bytes));
    }
  }

  @Property
  void damagedBytesAreDecodedOrMalformed(
      @ForAll("everything") Everything value, @ForAll long seed) {
    Bytes sound = Codec.of(Everything.class).encode(value);
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 20; i++) {
      byte[] damaged = sound.toArray();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      assertDecodedOrMalformed(Everything.class, Bytes.wrap(damaged));
      assertDecodedOrMalformed(Everything.class, sound.slice(0, random.nextInt(sound.length())));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00", // field 0
        "08", // a tag with no value
        "0a00", // bytes where a number belongs
        "108080808020", // an int of 33 bits
        "18ffffffffffffffffffff01", // a varint of 11 bytes
        "2201ff", // not UTF-8
        "2affffffff07", // a length of 2 GiB
        "2affffffffffffffffff01", // a length of -1
        "3b" // a group
      })
  void eachKindOfNonsenseIsMalformed(String hex) {
    assertThatThrownBy(() -> Codec.of(Scalars.class).decode(parse(hex)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anUnknownConstantIsMalformedUnlessItsEnumHasAFallback() {
    assertThatThrownBy(() -> Codec.of(WithOutcome.class).decode(parse("087f")))
        .isInstanceOf(MalformedException.class);
    assertThat(Codec.of(Scalars.class).decode(parse("307f")))
        .isEqualTo(Codec.of(Scalars.class).decode(parse("301e")));
  }

  @Test
  void aConstructorsRefusalIsKeptAsTheCause() {
    assertThatThrownBy(() -> Codec.of(Address.class).decode(parse("0a0168")))
        .isInstanceOf(MalformedException.class)
        .cause()
        .hasMessageContaining("'h:0' is not an address");
  }

  @Test
  void depthIsBoundedAlikeBothWays() throws IOException {
    Codec<Chain> codec = Codec.of(Chain.class);
    Chain deepest = new Chain(null);
    for (int i = 0; i < WireFormat.MAX_DEPTH; i++) {
      deepest = new Chain(deepest);
    }
    Chain tooDeep = new Chain(deepest);
    Bytes encoded = codec.encode(deepest);
    var wrapped = ByteString.newOutput();
    var out = CodedOutputStream.newInstance(wrapped);
    out.writeByteArray(1, encoded.toArray());
    out.flush();

    assertThat(codec.decode(encoded)).isEqualTo(deepest);
    assertThatThrownBy(() -> codec.encode(tooDeep)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> codec.decode(Bytes.wrap(wrapped.toByteString().toByteArray())))
        .isInstanceOf(MalformedException.class);
  }

  private static Bytes parse(String hex) {
    return Bytes.wrap(HexFormat.of().parseHex(hex));
  }

  private static void assertDecodedOrMalformed(Class<?> type, Bytes bytes) {
    Throwable thrown = catchThrowable(() -> Codec.of(type).decode(bytes));
    if (thrown != null) {
      assertThat(thrown).isInstanceOf(MalformedException.class);
    }
  }
}
