package dev.keel.lab.cluster.traffic;

import dev.keel.common.Done;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One stream that stays at a segment's tail whatever becomes of its token, and records all that it
 * is given. Only such a stream can show a permit that has outlived its token.
 */
final class StaleTokenStream {
  /** Longer than a silent member keeps its place. */
  private static final Duration LIMIT = Duration.ofSeconds(15);

  private final HistoryRecorder recorder;
  private final TopicName topic;
  private final Notice.Subscribe.MemberToken memberToken;
  private final CompletableFuture<Done> ended = new CompletableFuture<>();

  /** Another thread may take the history while the stream is open. */
  private final Queue<AppRecord> events = new ConcurrentLinkedQueue<>();

  private boolean served;

  StaleTokenStream(
      HistoryRecorder recorder, TopicName topic, Notice.Subscribe.MemberToken memberToken) {
    this.recorder = recorder;
    this.topic = topic;
    this.memberToken = memberToken;
  }

  /** The future completes when the stream is over, for whatever reason. */
  CompletableFuture<Done> follow(RawConnection line, Segment segment, long from) {
    var unused =
        line.follow(segment, from, memberToken, LIMIT, this::take)
            .whenComplete((closed, thrown) -> ended.complete(Done.DONE));
    return ended;
  }

  private void take(Notice.Deliver delivery) {
    for (RecordRun run : delivery.runs()) {
      for (RecordScanner scanner = new RecordScanner(run.packedRecords()); scanner.next(); ) {
        events.add(recorder.eventOf(topic.value(), scanner.record()));
      }
    }
    if (!served) {
      served = true;
      String group = memberToken.memberRef().group().value();
      var unused =
          recorder.record(
              "lingerer",
              () -> ended,
              (call, done) ->
                  new Operation.Linger(call, group, memberToken.token(), List.copyOf(events)));
    }
  }
}
