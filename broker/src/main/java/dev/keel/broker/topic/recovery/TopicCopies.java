package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.state.Topic;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that the serving brokers have of one topic. */
final class TopicCopies {
  private final TopicId topic;
  private final Set<DiskId> asked;
  private final List<DiskId> absent;
  private final NavigableMap<Long, SegmentCopies> segments = new TreeMap<>();
  private final Set<Long> deleted = new HashSet<>();
  private long lowestKept;

  /** The {@code absent} disks are lost, but may yet return with copies. */
  TopicCopies(TopicId topic, Set<DiskId> asked, List<DiskId> absent) {
    this.topic = topic;
    this.asked = asked;
    this.absent = absent;
  }

  void add(DiskId holder, FenceTopic.Copies page) {
    for (FenceTopic.Copy copy : page.copies()) {
      segments
          .computeIfAbsent(
              copy.descriptor().segment().id().number(),
              unused -> new SegmentCopies(copy.descriptor()))
          .add(holder, copy);
    }
    deleted.addAll(page.deleted());
    lowestKept = Math.max(lowestKept, page.lowestKept());
  }

  TopicId topic() {
    return topic;
  }

  /** By number. */
  NavigableMap<Long, SegmentCopies> segments() {
    return segments;
  }

  boolean wasAsked(DiskId disk) {
    return asked.contains(disk);
  }

  List<DiskId> absent() {
    return absent;
  }

  /** A broker deletes only on a committed entry, so the word of one is enough. */
  boolean wasDeleted(long segment) {
    return segment < lowestKept || deleted.contains(segment);
  }

  boolean wasTopicDeleted() {
    return lowestKept == Long.MAX_VALUE;
  }

  List<DiskId> holders() {
    return segments.values().stream()
        .flatMap(copies -> copies.reachingBeyond(0).stream())
        .distinct()
        .toList();
  }

  /** The segments after whose seal the topic knew no producer by name. */
  Set<Long> sealedWithoutNames() {
    return descriptors()
        .filter(descriptor -> !descriptor.hasNames())
        .flatMap(descriptor -> descriptor.predecessors().stream())
        .map(Predecessor::number)
        .collect(Collectors.toSet());
  }

  /** Of two topics of one name, the later has the higher. It is zero if nothing describes this. */
  long layoutVersion() {
    return descriptors().mapToLong(SegmentDescriptor::layoutVersion).max().orElse(0);
  }

  /** The latest, of those that the copies and the survivor have. */
  TopicSettings settings(Optional<Topic> known) {
    long knownVersion = known.map(Topic::settingsVersion).orElse(0L);
    return descriptors()
        .max(Comparator.comparingLong(SegmentDescriptor::settingsVersion))
        .filter(latest -> latest.settingsVersion() >= knownVersion)
        .map(SegmentDescriptor::settings)
        .orElseGet(() -> known.orElseThrow().settings());
  }

  private Stream<SegmentDescriptor> descriptors() {
    return segments.values().stream().map(SegmentCopies::descriptor);
  }
}
