package dev.keel.lab.benchmark.analysis;

import static dev.keel.lab.benchmark.system.CallResult.OK;
import static dev.keel.lab.benchmark.system.CallResult.REFUSED;
import static dev.keel.lab.benchmark.system.CallResult.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.analysis.TraceFixture.Planned;
import dev.keel.lab.checker.rules.ViolationKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stories of one key, all stored within 6 s, and a group of two members that read it afterwards.
 */
class ReadingCheckTest {
  @TempDir Path folder;

  private final TraceFixture history =
      new TraceFixture(
          """
      {"members": 2, "keys_per_topic": 1, "phases": [{"seconds": 1, "rate": 0}, {"seconds": 5, "rate": 8}]}
      """);

  private final TraceFixture.Reader owner = history.reader(0, 0, 1);
  private final TraceFixture.Reader successor = history.reader(1, 0, 2);

  @Test
  void aMemberMayLoseAKeyAndRegainIt() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, OK);
    successor.reads(events(5, 9), 13);
    successor.commits(14, 15, OK);
    TraceFixture.Reader ownerAgain = history.reader(0, 0, 3);
    ownerAgain.reads(events(9, 12), 16);
    ownerAgain.commits(17, 18, OK);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void whatLiesPastTheCommitIsDeliveredAgain() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, OK);
    owner.reads(events(5, 8), 11.5);
    successor.reads(events(5, 9), 13);
    successor.commits(14, 15, OK);

    assertThat(breaches()).isEmpty();
    assertThat(history.judge(folder).redelivered()).isEqualTo(3);
  }

  @Test
  void anUnknownCommitMayHaveTakenEffect() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, Double.POSITIVE_INFINITY, UNKNOWN);
    successor.reads(events(5, 9), 13);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void anUnknownCommitMayHaveHadNoEffect() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, UNKNOWN);
    TraceFixture.Reader restarted = history.reader(0, 1, 2);
    restarted.reads(events(0, 9), 13);
    restarted.commits(14, 15, OK);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void aFrozenMemberMayHandOverWhatItHadBufferedIfItIsRefusedItsCommit() {
    wakeOwnerBehindItsSuccessor();
    owner.commits(23, 24, REFUSED);

    assertThat(breaches()).isEmpty();
  }

  @Test
  void twoMembersMustNotBothCommitARecord() {
    wakeOwnerBehindItsSuccessor();
    owner.commits(23, 24, OK);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.COMMITTED_TWICE, 5L));
  }

  @Test
  void twoLivesMustNotBothCommitARecord() {
    owner.reads(events(0, 2), 10);
    owner.commits(11, 20, OK);
    TraceFixture.Reader restarted = history.reader(0, 1, 2);
    restarted.reads(events(0, 9), 13);
    restarted.commits(14, 15, OK);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.COMMITTED_TWICE, 2L));
  }

  @Test
  void twoMembersMustNotHaveAKeyInOneGeneration() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, OK);
    history.reader(1, 0, 1).reads(events(5, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.TWO_HOLDERS, 1L));
  }

  @Test
  void aSuccessorMustNotGetWhatWasCommitted() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, OK);
    successor.reads(events(3, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.REPLAYED, 2L));
  }

  @Test
  void aRestartedMemberMustNotGetWhatItCommitted() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, OK);
    history.reader(0, 1, 0).reads(events(4, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.REPLAYED, 1L));
  }

  @Test
  void aLaterCommitThatEndsFirstCoversWhatAnEarlierOneDid() {
    owner.reads(events(0, 3), 10);
    owner.commits(10.5, 30, OK);
    owner.reads(events(3, 5), 10.6);
    owner.commits(11, 12, OK);
    successor.reads(events(2, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.REPLAYED, 3L));
  }

  @Test
  void aLifeGetsNothingTwice() {
    owner.reads(events(0, 5), 10);
    history.reader(0, 0, 2).reads(events(3, 9), 11);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.REPEATED, 2L));
  }

  @Test
  void aMemberReadsInTheLogsOrder() {
    owner.reads(Stream.of(0, 2, 1, 3).map(history.events::get).toList(), 10);

    assertThat(breaches())
        .isEqualTo(Map.of(ViolationKind.SKIPPED, 1L, ViolationKind.READ_OUT_OF_ORDER, 1L));
  }

  @Test
  void aGroupBeginsAtTheOldestRecord() {
    owner.reads(events(1, 5), 10);
    owner.commits(11, 12, OK);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.SKIPPED, 1L));
  }

  @Test
  void aSuccessorMustNotBeginPastWhatWasOnlyRead() {
    owner.reads(events(0, 4), 10);
    owner.commits(11, 12, OK);
    owner.reads(events(4, 5), 12);
    successor.reads(events(5, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.SKIPPED, 1L));
  }

  @Test
  void noSkipIsExcusedByACommitThatWasRefusedOrLateOrOfAnotherLife() {
    owner.reads(events(0, 5), 10);
    owner.commits(11, 12, REFUSED);
    owner.commits(14, 15, UNKNOWN);
    history.reader(0, 1, 3).commits(12, 12.5, OK);
    successor.reads(events(5, 9), 13);

    assertThat(breaches()).isEqualTo(Map.of(ViolationKind.SKIPPED, 1L));
  }

  private void wakeOwnerBehindItsSuccessor() {
    owner.reads(events(0, 2), 10);
    successor.reads(events(0, 9), 20);
    successor.commits(20.5, 21, OK);
    owner.reads(events(2, 5), 22);
  }

  private List<Planned> events(int from, int to) {
    return history.events.subList(from, to);
  }

  private Map<ViolationKind, Long> breaches() {
    return TraceFixture.breaches(history.judge(folder));
  }
}
