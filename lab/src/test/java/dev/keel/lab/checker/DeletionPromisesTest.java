package dev.keel.lab.checker;

import static dev.keel.lab.checker.HistoryBuilder.GROUP;
import static dev.keel.lab.checker.HistoryBuilder.TOPIC;
import static dev.keel.lab.checker.HistoryBuilder.token;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.DeleteGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Retain;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Topics and groups that are deleted, and made again under the same name. */
class DeletionPromisesTest {
  private static final ReadStart EARLIEST = new ReadStart.Earliest();

  private final HistoryBuilder story = new HistoryBuilder();

  @Test
  void aTopicThatIsMadeAgainBeginsEmptyAndAGroupReadsItFromItsBeginning() {
    story.publish("a1 a2");
    join("ann", EARLIEST);
    story.commit(story.poll("ann", 1, "a1"));
    recreateTopic();
    story.publish("a3 a4");
    story.read("reader", EARLIEST, "a3 a4");
    story.poll("bob", 2, "a3 a4");

    Verdict verdict = story.audit("a3 a4");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsKeys(
            CoverageCase.READ_OF_RECREATED_TOPIC, CoverageCase.GROUP_ACROSS_RECREATED_TOPIC);
  }

  @Test
  void aGroupDoesNotCarryItsCursorIntoTheNewTopic() {
    story.publish("a1");
    join("ann", EARLIEST);
    story.commit(story.poll("ann", 1, "a1"));
    recreateTopic();
    story.publish("a2 a3");
    story.poll("bob", 2, "a3");

    assertThat(story.broken("a2 a3")).contains(Promise.NO_GAPS);
  }

  @Test
  void aRecordThatIsAcknowledgedAfterTheDeletionIsNotDeletedByIt() {
    recreateTopic();
    story.publish("a1");

    assertThat(story.broken("")).containsExactly(Promise.NO_LOSS);
  }

  @Test
  void aDeletedRecordDoesNotComeBack() {
    story.publish("a1");
    recreateTopic();

    assertThat(story.broken("a1")).containsExactly(Promise.DELETION_IS_FINAL);
  }

  @Test
  void norDoesItReachANewReaderOrMember() {
    story.publish("a1");
    recreateTopic();
    story.read("reader", EARLIEST, "a1");
    join("ann", EARLIEST);
    story.poll("ann", 1, "a1");

    assertThat(story.audit("").violations())
        .extracting(Verdict.Violation::promise)
        .containsExactly(Promise.DELETION_IS_FINAL, Promise.DELETION_IS_FINAL);
  }

  @Test
  void anOldCursorDoesNotLeadIntoTheNewTopic() {
    story.publish("a1");
    CursorRef saved = story.read("first", EARLIEST, "a1");
    recreateTopic();
    story.publish("a2");
    story.read("second", new ReadStart.Saved(saved), "a2");

    assertThat(story.broken("a2")).containsExactly(Promise.DELETION_IS_FINAL);
  }

  @Test
  void onlyAReaderOfTheOldTopicMayBeToldThatItIsGone() {
    story.read("old", EARLIEST, "");
    recreateTopic();
    story.readOn(story.refused("old", ErrorCode.INVALID_CURSOR), "");
    assertThat(story.broken("")).isEmpty();

    story.produce(story.refused("feed", ErrorCode.NO_SUCH_TOPIC), "a1");
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void aGroupThatIsMadeAgainHasAStartOfItsOwn() {
    billAndDeleteGroup();
    join("bob", EARLIEST);
    story.commit(story.poll("bob", 3, "a1 a2"));

    Verdict verdict = story.audit("a1 a2");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached()).containsKey(CoverageCase.FETCH_IN_RECREATED_GROUP);
  }

  @Test
  void andDoesNotInheritTheCommittedCursor() {
    billAndDeleteGroup();
    join("bob", EARLIEST);
    story.poll("bob", 3, "a2");

    assertThat(story.broken("a1 a2")).contains(Promise.NO_GAPS);
  }

  @Test
  void butCountsItsGenerationsOn() {
    story.answer(token(1, 2), "b1");
    story.add(new DeleteGroup(story.ok("operator"), GROUP));
    story.answer(token(1, 1), "b1");

    assertThat(story.broken("")).containsExactly(Promise.TOKENS_RISE);
  }

  @Test
  void noMemberOutlivesItsGroup() {
    billAndDeleteGroup();
    story.fetch(story.ok("ann"), token(1, 1), "");

    assertThat(story.broken("a1 a2")).containsExactly(Promise.DELETION_IS_FINAL);
  }

  @Test
  void aGroupIsMissingOnlyUntilItIsJoinedAgain() {
    billAndDeleteGroup();
    story.add(new Ask(story.refused("operator", ErrorCode.NO_SUCH_GROUP), GROUP, null));
    assertThat(story.broken("a1 a2")).isEmpty();

    join("bob", EARLIEST);
    story.add(new Ask(story.refused("operator", ErrorCode.NO_SUCH_GROUP), GROUP, null));
    assertThat(story.broken("a1 a2")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  private void billAndDeleteGroup() {
    story.publish("a1 a2");
    join("ann", EARLIEST);
    story.commit(story.poll("ann", 1, "a1"));
    story.add(new DeleteGroup(story.ok("operator"), GROUP));
  }

  private void recreateTopic() {
    story.add(new Delete(story.ok("operator"), TOPIC));
    story.add(new Retain(story.ok("operator"), TOPIC, 0, 0));
  }

  private void join(String member, ReadStart start) {
    story.add(new Join(story.ok(member), GROUP, List.of(TOPIC), start));
  }
}
