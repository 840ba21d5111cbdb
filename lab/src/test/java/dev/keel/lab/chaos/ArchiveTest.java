package dev.keel.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.history.Event;
import dev.keel.lab.history.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  @Test
  void aRecordOfUnknownOutcomeMayArriveAfterTheAuditAndIsThenDecided() {
    Set<Event> undecided = new HashSet<>(events("u v"));

    assertThat(Archive.latecomers("t", events("a b"), events("a b u"), undecided))
        .isEqualTo(events("u"));
    assertThat(undecided).containsExactlyElementsOf(events("v"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a u", "b a", "a b b", "a u b", "a b u u", "a b x"})
  void nothingElseMayChange(String found) {
    assertThatThrownBy(
            () ->
                Archive.latecomers("t", events("a b"), events(found), new HashSet<>(events("u v"))))
        .isInstanceOf(Breach.class);
  }

  private static List<Event> events(String values) {
    return Stream.of(values.split(" ")).map(value -> new Event(new Key("t", "k"), value)).toList();
  }
}
