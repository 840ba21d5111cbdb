package dev.keel.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RingTest {
  private static final ReplicaSet LINEUP = ReplicaSet.initial(List.of(new DiskId(1)));

  @Property
  void aNameBelongsToTheLastArcThatStartsBeforeItHoweverUnevenTheyAre(
      @ForAll Set<Long> cuts, @ForAll String name) {
    List<Long> starts =
        Stream.concat(Stream.of(Long.MIN_VALUE), cuts.stream()).distinct().sorted().toList();
    Ring ring =
        new Ring(
            IntStream.range(0, starts.size())
                .mapToObj(i -> new Vnode(new VnodeId(i + 1), starts.get(i), LINEUP, null))
                .toList());
    long hash = Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8));

    assertThat(ring.ownerOf(name))
        .isEqualTo(new VnodeId((int) starts.stream().filter(start -> start <= hash).count()));
  }
}
