package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.TopicKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlierRoundsTest {
  @Test
  void aRecordOfUnknownOutcomeMayArriveAfterTheAuditAndIsThenDecided() {
    Set<AppRecord> undecided = new HashSet<>(events("u v"));

    assertThat(EarlierRounds.latecomers("t", events("a b"), events("a b u"), undecided))
        .isEqualTo(events("u"));
    assertThat(undecided).containsExactlyElementsOf(events("v"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a u", "b a", "a b b", "a u b", "a b u u", "a b x"})
  void nothingElseMayChange(String found) {
    assertThatThrownBy(
            () ->
                EarlierRounds.latecomers(
                    "t", events("a b"), events(found), new HashSet<>(events("u v"))))
        .isInstanceOf(RoundFailure.class);
  }

  private static List<AppRecord> events(String values) {
    return Stream.of(values.split(" "))
        .map(value -> new AppRecord(new TopicKey("t", "k"), value))
        .toList();
  }
}
