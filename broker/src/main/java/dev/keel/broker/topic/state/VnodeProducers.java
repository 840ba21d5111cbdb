package dev.keel.broker.topic.state;

import dev.keel.broker.clock.MajorityTime;
import dev.keel.broker.topic.producers.ProducerBudget;
import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.MarkStored;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The part of the state machine that concerns all of a vnode's producer tables together. */
public final class VnodeProducers {
  private final TopicStateMachine topics;

  /** The names that outlive their topic, until they expire or a topic of its name is made. */
  private final Map<TopicName, ProducerTable> ofDeleted = new LinkedHashMap<>();

  VnodeProducers(TopicStateMachine topics) {
    this.topics = topics;
  }

  public List<ProducerTable> tables() {
    return Stream.concat(topics.all().stream().map(Topic::producers), ofDeleted.values().stream())
        .toList();
  }

  public Map<String, LeaderEpoch> leaderEpochsByTopic(ProducerId name) {
    Map<String, LeaderEpoch> epochs = new LinkedHashMap<>();
    for (Topic topic : topics.all()) {
      LeaderEpoch epoch = topic.producers().leaderEpochOf(name);
      if (epoch != null) {
        epochs.put(topic.name().value(), epoch);
      }
    }
    return epochs;
  }

  Result<Done> claim(Topic topic, TopicCommand.Claim claim) {
    ProducerTable table = topic.producers();
    if (table.named(claim.request().name()) == null
        && !ProducerBudget.hasRoomForName(
            claim.request(), table, topic.ranges().size(), tables())) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "The topic remembers as many named producers as it can: use one of them, or wait until some have been silent for a day.");
    }
    return table.claim(claim.request(), claim.incarnation(), claim.gapHasLasted());
  }

  Result<Done> raiseFloors(Topic topic, Map<ProducerId, Long> lastSequences) {
    ProducerTable table = topic.producers();
    long room = lastSequences.isEmpty() ? 0 : ProducerBudget.roomForUnclaimed(tables());
    for (Map.Entry<ProducerId, Long> last : lastSequences.entrySet()) {
      if (table.named(last.getKey()) != null || room-- > 0) {
        table.raiseFloor(last.getKey(), last.getValue());
      }
    }
    return Result.ok(Done.DONE);
  }

  Result<Done> note(Topic topic, TopicCommand.Note note) {
    if (note.checksBudget()) {
      ProducerBudget.enforceAfterNotes(tables());
    }
    return topic.producers().note(note.request(), note.successor());
  }

  Result<Done> mark(MarkStored mark) {
    ProducerTable left = ofDeleted.get(mark.topic());
    return (left != null ? Result.ok(left) : topics.find(mark.topic()).map(Topic::producers))
        .then(table -> table.markStored(mark.name(), mark.claim(), mark.below()));
  }

  Result<Done> age(MajorityTime now) {
    tables().forEach(table -> table.age(now));
    ofDeleted.values().removeIf(ProducerTable::isEmpty);
    return Result.ok(Done.DONE);
  }

  void sealed(Topic topic) {
    ProducerBudget.enforceAfterSeal(topic.producers(), topic.ranges().size(), tables());
  }

  /** {@code ends} are those of its ranges, in order, or none. */
  void deleted(Topic topic, List<CopySummary> ends) {
    List<ActiveRange> ranges = List.copyOf(topic.ranges());
    for (int i = 0; i < ends.size(); i++) {
      ActiveRange range = ranges.get(i);
      topic.producers().addSealed(range.id().number(), range.keys(), ends.get(i).lastSequences());
    }
    keep(topic.name(), topic.producers().outlivingTopic());
    sealed(topic);
  }

  void created(Topic topic) {
    ProducerTable left = ofDeleted.remove(topic.name());
    if (left != null) {
      topic.producers().restore(left.save());
    }
  }

  void keep(TopicName deleted, ProducerTable.Saved saved) {
    if (!saved.names().isEmpty()) {
      ofDeleted.computeIfAbsent(deleted, unused -> new ProducerTable()).restore(saved);
    }
  }

  void copyTo(VnodeProducers side, Predicate<TopicName> chosen) {
    ofDeleted.forEach(
        (name, table) -> {
          if (chosen.test(name)) {
            side.keep(name, table.save());
          }
        });
  }

  void save(Consumer<TopicSnapshotItem> out) {
    ofDeleted.forEach(
        (name, table) -> out.accept(new TopicSnapshotItem.ProducersOfDeleted(name, table.save())));
  }
}
