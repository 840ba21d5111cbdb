package dev.keel.lab.history;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.InGroup;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Reshape;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A failure never denies what is known to exist, and no produce fails after healing. */
final class AnswerPromises {
  private final History history;
  private final Findings findings;
  private final Map<String, Long> topicsKnown = new HashMap<>();
  private final Map<String, Long> groupsKnown = new HashMap<>();
  private final Map<String, String> topicsOfReaders = new HashMap<>();
  private final long healed;

  AnswerPromises(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    this.healed =
        history
            .all(Healed.class)
            .map(end -> end.call().returned())
            .reduce(Long.MAX_VALUE, Math::min);
    history
        .all(Open.class)
        .forEach(open -> topicsOfReaders.put(open.call().client(), open.topic()));
    history.ok(Operation.class).forEach(this::learn);
  }

  void check() {
    history.all(Operation.class).filter(operation -> !operation.call().isOk()).forEach(this::check);
  }

  private void check(Operation failed) {
    boolean wrong =
        switch (requireNonNull(failed.call().failure()).code()) {
          case NO_SUCH_TOPIC -> wasKnown(topicOf(failed), topicsKnown, failed.call());
          case NO_SUCH_GROUP -> wasKnown(groupOf(failed), groupsKnown, failed.call());
          case INVALID_CURSOR, CURSOR_EXPIRED ->
              true; // A history uses only cursors that Keel gave.
          default -> false;
        };
    if (wrong) {
      findings.breach(Promise.NO_WRONG_ANSWERS, failed.toString());
    }
    if (failed instanceof Produce && healed < failed.call().invoked()) {
      findings.breach(Promise.PROGRESS, failed + " came after healing");
    }
  }

  private void learn(Operation ok) {
    long time = ok.call().returned();
    topicOf(ok).ifPresent(topic -> topicsKnown.merge(topic, time, Math::min));
    groupOf(ok).ifPresent(group -> groupsKnown.merge(group, time, Math::min));
  }

  private static boolean wasKnown(Optional<String> name, Map<String, Long> known, Call call) {
    return name.map(known::get).filter(since -> since < call.invoked()).isPresent();
  }

  private Optional<String> topicOf(Operation operation) {
    return switch (operation) {
      case Produce produce -> Optional.of(produce.event().key().topic());
      case Reshape reshape -> Optional.of(reshape.topic());
      default -> Optional.ofNullable(topicsOfReaders.get(operation.call().client()));
    };
  }

  private static Optional<String> groupOf(Operation operation) {
    return operation instanceof InGroup inGroup ? Optional.of(inGroup.group()) : Optional.empty();
  }
}
