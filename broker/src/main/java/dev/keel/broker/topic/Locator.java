package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells producers and readers which segments to go to, and sends none to a writer that is not
 * ready.
 */
final class Locator {
  /** Enough to replace a dead writer, and then a successor that was placed on another dead one. */
  private static final int ROUNDS = 4;

  private final TopicContext context;
  private final Opener opener;

  Locator(TopicContext context, Opener opener) {
    this.context = context;
    this.opener = opener;
  }

  void locate(Locate request, Callback<Locate.Legs> done) {
    request.suspects().forEach(opener::doubt);
    done.<Steps>after(from -> attempt(request, ROUNDS, done))
        .complete(Cursor.bounded(request.from()));
  }

  /** The same leg, with the replicas most likely to serve it first, and equals in random order. */
  Leg withLikeliestFirst(Leg leg) {
    List<DiskId> sources = new ArrayList<>(leg.sources());
    Collections.shuffle(sources, context.loop().random());
    sources.sort(
        Comparator.<DiskId, Boolean>comparing(disk -> !context.isUsable(disk))
            .thenComparing(disk -> context.topics().chores().isUnsettled(disk, leg.segment()))
            .thenComparing(disk -> !context.view().get().isFit(disk)));
    return new Leg(leg.segment(), leg.range(), leg.start(), leg.end(), leg.keys(), sources);
  }

  private void attempt(Locate request, int roundsLeft, Callback<Locate.Legs> done) {
    Callback<Topic> found =
        done.after(
            topic -> {
              if (request.id() != null && !request.id().equals(topic.id())) {
                done.fail(Cursor.foreignTo(topic.name()));
              } else {
                done.<List<Leg>>after(
                        legs -> answerOrPrepare(request, topic, legs, roundsLeft, done))
                    .complete(topic.legs(request.from()));
              }
            });
    found.complete(context.topics().find(request.topic()));
  }

  private void answerOrPrepare(
      Locate request, Topic topic, List<Leg> legs, int roundsLeft, Callback<Locate.Legs> done) {
    List<Leg> ready = new ArrayList<>();
    List<Range> unready = new ArrayList<>();
    for (Leg leg : legs) {
      Range range = topic.rangeAt(leg.range().from());
      if (!leg.isActive() || opener.isOpen(range)) {
        ready.add(withLikeliestFirst(leg));
      } else {
        unready.add(range);
      }
    }
    // A client has one look-up at a time for a topic, so an offline range must not prolong it.
    boolean onlyOffline = unready.stream().allMatch(range -> range.isOffline(context.map()));
    if (!unready.isEmpty() && roundsLeft > 0 && (ready.isEmpty() || !onlyOffline)) {
      Gather.<Range, Done>each(
          unready,
          (range, changed) -> opener.openOrReplace(topic, range, changed),
          results ->
              attempt(
                  request,
                  Gather.values(results).size() == results.size() ? roundsLeft - 1 : 0,
                  done));
    } else if (ready.isEmpty() && (unready.isEmpty() || !onlyOffline)) {
      done.refuse(
          ErrorCode.UNAVAILABLE,
          "Topic '"
              + topic.name()
              + "' is waiting for a majority of its replicas: check that the brokers are up.");
    } else {
      Map<SegmentId, List<Leg>> onward = new LinkedHashMap<>();
      ready.stream()
          .filter(leg -> !leg.isActive())
          .forEach(leg -> onward.put(leg.segment(), activeAfter(topic, leg)));
      done.ok(new Locate.Legs(ready, onward));
    }
  }

  /** Their writers need be ready only when the reader has finished the sealed leg. */
  private List<Leg> activeAfter(Topic topic, Leg ended) {
    List<Leg> active = new ArrayList<>();
    if (topic.legs(ended.keys().at(ended.end())) instanceof Result.Ok<List<Leg>>(var next)) {
      for (Leg leg : next) {
        Range range = topic.rangeAt(leg.range().from());
        if (leg.isActive() && range.sealing() == null && context.isUsable(range.writer())) {
          active.add(leg);
          if (!opener.isOpen(range)) {
            opener.openOrReplace(topic, range, Callback.ignore());
          }
        }
      }
    }
    return active;
  }
}
