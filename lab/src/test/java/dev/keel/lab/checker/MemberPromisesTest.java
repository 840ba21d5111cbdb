package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann has just joined. */
class MemberPromisesTest {
  private static final FencingToken TOKEN = HistoryBuilder.token(1, 1);

  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void join() {
    story.serve("b1 b2 b3");
    story.add(new Join(story.ok("ann"), HistoryBuilder.GROUP, List.of(HistoryBuilder.TOPIC)));
  }

  @Test
  void findsAMemberDeniedAndThenServed() {
    story.pass(11);
    deny();
    assertThat(story.broken("")).isEmpty();
    story.fetch(story.ok("ann"), TOKEN, "");
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @ParameterizedTest
  @CsvSource({"9.9, true", "10.1, false"})
  void findsAMemberPutOutTooSoonAfterItsHeartbeat(double seconds, boolean wrong) {
    story.pass(8);
    beat(HistoryBuilder.member(1, KeyRange.ALL));
    story.pass(seconds);
    deny();
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"296, true", "304, false"})
  void heartbeatsSaveAMemberThatDoesNotReleaseForTheReleaseTimeout(int seconds, boolean wrong) {
    beatFor(seconds, holding(KeySet.ALL, KeySet.ALL));
    story.pass(3);
    deny();
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void aMemberThatHasReleasedHasAWholeTimeoutForTheNextRelease(boolean released, boolean wrong) {
    KeySet half = KeySet.of(KeyRange.cut(2).getFirst());
    beatFor(296, holding(KeySet.ALL, half));
    KeySet rest = KeySet.ALL.minus(half);
    beat(HistoryBuilder.token(1, 2), holding(released ? rest : KeySet.ALL, rest));
    story.pass(5);
    deny();
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({
    "4.9, other, true",
    "4.9, b1,    true",
    "149, other, true",
    "151, other, false",
    "4.9, ann,   false",
    "4.9, b1 b2, false"
  })
  void findsAMemberOfTheLibraryExpelledThoughItCommittedInTime(
      double seconds, String paused, boolean wrong) {
    story.pass(30);
    story.commit(story.poll("ann", 1, ""));
    story.publish("a1");
    CursorRef cursor = story.poll("ann", 1, "a1");
    story.during(FaultEffect.PAUSED, paused, () -> story.pass(seconds));
    story.commit(story.refused("ann", ErrorCode.UNKNOWN_MEMBER), cursor);
    assertThat(story.broken("a1")).isEqualTo(wrong ? List.of(Promise.PROGRESS) : List.of());
  }

  @Test
  void aMemberMayBeDeniedOnceItHasTriedToLeave() {
    story.add(new Leave(story.failed("ann", HistoryBuilder.UNKNOWN), HistoryBuilder.GROUP));
    deny();
    assertThat(story.broken("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"CLOCK, b1, false", "TIME_OF_DAY, b1, true", "CLOCK, other, true"})
  void onlyABrokersWrongTimersMayPutAMemberOutEarly(
      FaultEffect harm, String victim, boolean wrong) {
    story.during(harm, victim, this::deny);
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"11.9, 1, false", "12.1, 1, true", "12.1, 2, false"})
  void findsASilentMemberThatKeepsItsPlace(double seconds, int generation, boolean late) {
    story.fetch(story.ok("ann"), TOKEN, "");
    story.pass(seconds);
    story.answer(HistoryBuilder.token(1, generation), "b1");
    assertThat(story.broken("")).isEqualTo(late ? List.of(Promise.PROGRESS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"b1, 11.9, false", "b1, 12.1, true", "b1 b2, 12.1, false"})
  void givesNoNewTimeoutForTheLossAndReturnOfOneBroker(String lost, double seconds, boolean late) {
    story.fetch(story.ok("ann"), TOKEN, "");
    story.pass(2.9);
    story.during(FaultEffect.PAUSED, lost, () -> story.pass(7));
    story.pass(seconds - 9.9);
    story.answer(TOKEN, "b1");
    assertThat(story.broken("")).isEqualTo(late ? List.of(Promise.PROGRESS) : List.of());
  }

  private static Member holding(KeySet keys, KeySet revoking) {
    Member member = HistoryBuilder.member(1, KeyRange.ALL);
    OwnedKeys all = member.ownedKeys().getFirst();
    return new Member(member.id(), List.of(new OwnedKeys(all.topic(), keys.at(1), revoking)));
  }

  private void beatFor(int seconds, Member told) {
    for (int passed = 0; passed < seconds; passed += 8) {
      story.pass(8);
      beat(told);
    }
  }

  private void beat(Member told) {
    beat(TOKEN, told);
  }

  private void beat(FencingToken token, Member told) {
    story.add(
        new Ask(story.ok("ann"), HistoryBuilder.GROUP, new Standing(token, null, List.of(told))));
  }

  private void deny() {
    story.fetch(story.refused("ann", ErrorCode.UNKNOWN_MEMBER), TOKEN, "");
  }
}
