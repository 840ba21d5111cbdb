package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells producers and readers which segments to use, like Kafka's metadata request. It opens an
 * active segment at its writer before returning it.
 */
public final class SegmentLocator {
  /** Enough to replace a dead writer, and then a successor that was placed on another dead one. */
  private static final int MAX_ATTEMPTS = 4;

  private final TopicContext context;
  private final SegmentOpener opener;

  public SegmentLocator(TopicContext context, SegmentOpener opener) {
    this.context = context;
    this.opener = opener;
  }

  public void locate(Locate request, Callback<Locate.Locations> done) {
    suspectsOf(request).forEach(opener::markSuspect);
    done.<StepFunction>delegateFailure(from -> attempt(request, MAX_ATTEMPTS, done))
        .complete(DecodedCursor.bounded(request.from()));
  }

  /**
   * A caller may complain only of the topic that it names, since its right was checked for that.
   */
  public List<SegmentId> suspectsOf(Locate request) {
    return context.topics().find(request.topic()) instanceof Result.Ok<Topic>(var topic)
        ? request.suspects().stream().filter(segment -> segment.topic().equals(topic.id())).toList()
        : List.of();
  }

  /** Orders a location's replicas by how likely they are to serve it, with ties in random order. */
  SegmentLocation withPreferredSourcesFirst(SegmentLocation location) {
    List<DiskId> sources = new ArrayList<>(location.sources());
    Collections.shuffle(sources, context.loop().random());
    sources.sort(
        Comparator.<DiskId, Boolean>comparing(disk -> !context.isUsable(disk))
            .thenComparing(
                disk -> context.topics().replicaTasks().hasPendingTask(disk, location.segment()))
            .thenComparing(disk -> !context.view().get().isFit(disk)));
    return new SegmentLocation(
        location.segment(),
        location.range(),
        location.start(),
        location.end(),
        location.keys(),
        sources,
        location.signature());
  }

  private void attempt(Locate request, int attemptsLeft, Callback<Locate.Locations> done) {
    Callback<Topic> found =
        done.delegateFailure(
            topic -> {
              if (request.id() != null && !request.id().equals(topic.id())) {
                done.fail(DecodedCursor.foreignTo(topic.name()));
              } else if (hasEnded(request.leaderEpoch(), topic)) {
                Mark.VNODE_REFUSED_ENDED_LEADER_EPOCH.reach();
                done.fail(LeaderEpoch.ENDED);
              } else {
                done.<List<SegmentLocation>>delegateFailure(
                        locations ->
                            replyOrOpenSegments(request, topic, locations, attemptsLeft, done))
                    .complete(topic.locations(request.from(), request.group()));
              }
            });
    found.complete(context.topics().find(request.topic()));
  }

  /** A new segment's writer does not know which epochs the last one has seen. */
  private static boolean hasEnded(@Nullable LeaderEpoch epoch, Topic topic) {
    return epoch != null && !epoch.equals(topic.producers().leaderEpochOf(epoch.name()));
  }

  private void replyOrOpenSegments(
      Locate request,
      Topic topic,
      List<SegmentLocation> locations,
      int attemptsLeft,
      Callback<Locate.Locations> done) {
    List<SegmentLocation> ready = new ArrayList<>();
    List<ActiveRange> unready = new ArrayList<>();
    for (SegmentLocation location : locations) {
      ActiveRange range = topic.rangeAt(location.range().from());
      if (!location.isActive() || opener.isOpen(range)) {
        ready.add(withPreferredSourcesFirst(location));
      } else {
        unready.add(range);
      }
    }
    // A client has one look-up at a time for a topic, so an offline range must not prolong it.
    boolean onlyOffline = unready.stream().allMatch(this::lacksMajority);
    if (!unready.isEmpty() && attemptsLeft > 0 && (ready.isEmpty() || !onlyOffline)) {
      Gather.<ActiveRange, Done>each(
          unready,
          (range, changed) ->
              opener.openOrReplace(
                  topic,
                  range,
                  request.producer() == null
                      ? opener.orWithReadersSpace(topic, range, changed)
                      : changed),
          results -> {
            if (ready.isEmpty()
                && results.stream().allMatch(Result.failed(SegmentSealer.NO_SPACE)::equals)) {
              done.fail(SegmentSealer.NO_SPACE);
            } else {
              attempt(
                  request,
                  Gather.values(results).size() == results.size() ? attemptsLeft - 1 : 0,
                  done);
            }
          });
    } else if (ready.isEmpty() && (unready.isEmpty() || !onlyOffline)) {
      done.refuse(
          ErrorCode.UNAVAILABLE,
          "Topic '"
              + topic.name()
              + "' is waiting for a majority of its replicas: check that the brokers are up.");
    } else {
      var onward = activeAfter(topic, ready.stream().filter(each -> !each.isActive()).toList());
      done.ok(new Locate.Locations(ready, onward, historyOf(request.producer(), topic, ready)));
    }
  }

  /** True as soon as its brokers are down, which is long before they count as lost. */
  boolean lacksMajority(ActiveRange range) {
    return range.survivors(context.map()).stream().filter(context::isUsable).count()
        < range.placement().majority();
  }

  private static ProducerHistory historyOf(
      @Nullable ProducerId producer, Topic topic, List<SegmentLocation> locations) {
    if (producer == null) {
      return ProducerHistory.NONE;
    }
    long from = locations.stream().mapToLong(each -> each.range().from()).min().orElse(0);
    long to = locations.stream().mapToLong(each -> each.range().to()).max().orElse(0);
    return topic.producers().historyOf(producer, from, to);
  }

  /**
   * The active segments that follow each sealed one, from one search for them all. They only save
   * the reader a look-up, so there are none if that search meets a gap.
   */
  private Map<SegmentId, List<SegmentLocation>> activeAfter(
      Topic topic, List<SegmentLocation> sealed) {
    Map<SegmentId, List<SegmentLocation>> onward = new LinkedHashMap<>();
    StepFunction ends =
        StepFunction.maxOf(sealed.stream().map(each -> each.keys().at(each.end())).toList());
    if (!ends.isEmpty()
        && topic.locations(ends) instanceof Result.Ok<List<SegmentLocation>>(var next)) {
      StepFunction active =
          StepFunction.maxOf(
              next.stream()
                  .filter(SegmentLocation::isActive)
                  .map(each -> each.keys().membership())
                  .toList());
      for (SegmentLocation ended : sealed) {
        onward.put(ended.segment(), activeOver(topic, ended.keys().select(active)));
      }
    }
    return onward;
  }

  /** Their writers need not be open until the reader has finished the sealed segment. */
  private List<SegmentLocation> activeOver(Topic topic, StepFunction keys) {
    Set<ActiveRange> ranges = new LinkedHashSet<>();
    keys.present().forEach(step -> ranges.addAll(topic.rangesOver(step.from(), step.to())));
    List<SegmentLocation> active = new ArrayList<>();
    for (ActiveRange range : ranges) {
      if (range.sealing() == null && context.isUsable(range.writer())) {
        KeySet own = new KeySet(KeySet.of(range.keys()).select(keys));
        active.add(
            SegmentLocation.of(
                range.segment(), SegmentLocation.OPEN, own, List.of(range.writer())));
        if (!opener.isOpen(range)) {
          opener.openOrReplace(topic, range, Callback.ignore());
        }
      }
    }
    return active;
  }
}
