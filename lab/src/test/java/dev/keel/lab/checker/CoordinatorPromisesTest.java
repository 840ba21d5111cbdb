package dev.keel.lab.checker;

import static dev.keel.lab.checker.HistoryBuilder.member;
import static dev.keel.lab.checker.HistoryBuilder.token;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.keys.KeyRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorPromisesTest {
  private static final KeyRange LOW = KeyRange.ALL.halves().getFirst();
  private static final KeyRange HIGH = KeyRange.ALL.halves().getLast();

  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void describe() {
    story.answer(token(1, 1), "broker-0", member(1, LOW));
  }

  @Test
  void aNewTermMayChangeTheCoordinatorAndANewGenerationTheMembers() {
    story.answer(token(2, 1), "broker-1", member(1, LOW));
    story.answer(token(2, 2), null, member(1, HIGH));
    story.answer(token(2, 2), "broker-1", member(1, HIGH), member(2, LOW));
    assertThat(story.broken("")).isEmpty();
  }

  @Test
  void findsTwoCoordinatorsInATerm() {
    story.answer(token(1, 1), "broker-1", member(1, LOW));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsTwoDisksOfOneBrokerInATerm() {
    story.answer(token(2, 1), "broker-1@0a", member(1, LOW));
    story.answer(token(2, 1), "broker-1@0b", member(1, LOW));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsACoordinatorThatIsNoBroker() {
    story.serve("broker-0 broker-1");
    story.answer(token(2, 1), "broker-1@0a", member(1, LOW));
    assertThat(story.broken("")).isEmpty();

    story.answer(token(3, 1), "0b@0b", member(1, LOW));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsAGenerationUsedAgainForOtherKeys() {
    story.answer(token(2, 1), null, member(1, HIGH));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsAGenerationThatGainsAMember() {
    story.answer(token(2, 1), null, member(2, HIGH));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsAGenerationThatLosesAMember() {
    story.answer(token(2, 1), "broker-1");
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }

  @Test
  void findsKeysAssignedToTwoMembers() {
    story.answer(token(1, 2), null, member(1, LOW));
    story.answer(token(1, 2), null, member(2, KeyRange.ALL));
    assertThat(story.broken("")).containsExactly(Promise.ONE_COORDINATOR);
  }
}
