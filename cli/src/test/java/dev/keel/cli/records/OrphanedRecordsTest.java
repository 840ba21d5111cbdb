package dev.keel.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A copy is written with a letter for each record, and a dot for a damaged one. */
class OrphanedRecordsTest {
  @Test
  void theRecordsBehindDamageAreRead() {
    assertThat(read(".bc..f.")).isEqualTo("1:bc 5:f, 4 damaged");
  }

  @Test
  void oneHolderMakesUpForAnother() {
    assertThat(read("a.c", ".b.de")).isEqualTo("0:abcde, 0 damaged");
  }

  @Test
  void aRecordThatIsLeftOutIsNoDamage() {
    assertThat(read(Set.of(1L, 4L), "abcde")).isEqualTo("0:a 2:cd, 0 damaged");
  }

  private static String read(String... copies) {
    return read(Set.of(), copies);
  }

  private static String read(Set<Long> leftOut, String... copies) {
    List<OrphanedTail> tails =
        IntStream.range(0, copies.length).mapToObj(i -> tail(i, copies[i].length())).toList();
    var orphans =
        new OrphanedRecords<ReadRecord>(
            tails, (tail, from) -> recordAt(copies[tails.indexOf(tail)], from.intValue()));
    orphans.leaveOut(leftOut);
    List<String> runs = new ArrayList<>();
    while (orphans.findIntact()) {
      StringBuilder run = new StringBuilder(orphans.position() + ":");
      orphans.readIntact(records -> records.forEach(each -> run.append(each.value().toUtf8())));
      runs.add(run.toString());
    }
    return String.join(" ", runs) + ", " + orphans.damaged() + " damaged";
  }

  private static OrphanedTail tail(int holder, int records) {
    var segment = new SegmentId(new TopicId(1), 1);
    return new OrphanedTail(
        new TopicName("arrivals"), segment, 0, records, new DiskId(holder), true);
  }

  private static List<ReadRecord> recordAt(String copy, int position) {
    Bytes value = Bytes.utf8(copy.substring(position, position + 1));
    return copy.charAt(position) == '.'
        ? List.of()
        : List.of(
            new ReadRecord("arrivals", new RecordId(1, 0, position), 0, value, value, Map.of()));
  }
}
