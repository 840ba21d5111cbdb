package dev.keel.protocol.codec;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import org.jspecify.annotations.Nullable;

/** Types that between them use every shape. */
final class Samples {
  private Samples() {}

  sealed interface Call<R> {}

  sealed interface Read<R> extends Call<R> {}

  sealed interface Write<R> extends Call<R> {}

  @Tag(2)
  record Ping() implements Read<String>, Write<String> {}

  @Tag(1)
  record Put(String value) implements Write<Long> {}

  @Tag(300)
  record Forward<R>(Call<R> call) implements Call<R> {}

  record Scalars(boolean flag, int small, long large, String text, Bytes bytes, ErrorCode code) {}

  record Optionals(@Nullable Long number, @Nullable Term term, @Nullable List<Integer> list) {}

  record Everything(
      Scalars scalars,
      Optionals optionals,
      List<List<Long>> table,
      SequencedMap<DiskId, Address> addresses,
      Map<String, Integer> counts,
      List<Call<?>> calls) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Packed(long[] numbers) {}

  static Arbitrary<Scalars> scalars() {
    return Combinators.combine(
            Arbitraries.of(true, false),
            Arbitraries.integers(),
            Arbitraries.longs(),
            text(),
            Arbitraries.bytes().array(byte[].class).ofMaxSize(200).map(Bytes::wrap),
            Arbitraries.of(ErrorCode.class))
        .as(Scalars::new);
  }

  static Arbitrary<Everything> everything() {
    Arbitrary<Optionals> optionals =
        Combinators.combine(
                Arbitraries.longs().injectNull(0.3),
                Arbitraries.longs().map(Term::new).injectNull(0.3),
                Arbitraries.integers().list().ofMaxSize(3).injectNull(0.3))
            .as(Optionals::new);
    Arbitrary<SequencedMap<DiskId, Address>> addresses =
        Arbitraries.maps(
                Arbitraries.longs().map(DiskId::new),
                Arbitraries.integers().between(1, 65_535).map(port -> new Address("host", port)))
            .ofMaxSize(4)
            .map(LinkedHashMap::new);
    return Combinators.combine(
            scalars(),
            optionals,
            Arbitraries.longs().list().ofMaxSize(3).list().ofMaxSize(3),
            addresses,
            Arbitraries.maps(text(), Arbitraries.integers()).ofMaxSize(4),
            calls().list().ofMaxSize(3))
        .as(Everything::new);
  }

  static Call<?> forwarded(Call<?> call, int times) {
    return times == 0 ? call : new Forward<>(forwarded(call, times - 1));
  }

  private static Arbitrary<Call<?>> calls() {
    Arbitrary<Call<?>> plain = text().map(text -> text.isEmpty() ? new Ping() : new Put(text));
    return Combinators.combine(plain, Arbitraries.integers().between(0, 3)).as(Samples::forwarded);
  }

  private static Arbitrary<String> text() {
    return Arbitraries.strings().ofMaxLength(12);
  }
}
