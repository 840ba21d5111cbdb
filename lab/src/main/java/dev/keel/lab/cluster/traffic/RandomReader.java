package dev.keel.lab.cluster.traffic;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedReader;
import dev.keel.lab.cluster.traffic.SavedCursors.Bookmark;
import dev.keel.protocol.result.Result;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads outside any group for a while, saving cursors, and then starts again somewhere else. */
final class RandomReader {
  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RandomChoices random;
  private final ConsumerProfile profile;
  private final Set<AppRecord> received = new HashSet<>();
  private @Nullable RecordedReader current;
  private int pollsLeft;

  RandomReader(TrafficContext context, ClientProcess clientProcess) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.random = clientProcess.random;
    this.profile = new ConsumerProfile(context, random);
  }

  /** A reader that lived through the faults must get to the end as it is. */
  boolean isDone() {
    return current == null;
  }

  void browse() {
    if (context.calm) {
      return;
    }
    Bookmark start =
        context.ofRecreatedTopic != null && random.oneIn(8)
            ? context.ofRecreatedTopic
            : context.bookmarks().isEmpty() || random.oneIn(2)
                ? new Bookmark(random.any(context.inUse), profile.anyStart(clientProcess))
                : random.any(context.bookmarks());
    clientProcess.then(
        RecordedReader.open(
            clientProcess.recorder, clientProcess.keel, start.topic(), start.recordedStart()),
        reader -> {
          if (context.calm) {
            reader.close();
          } else {
            current = reader;
            pollsLeft = random.scale(1, 3 * context.mix.pollsInAStay());
            step(start.topic(), reader);
          }
        },
        this::browse);
  }

  private void step(String topic, RecordedReader reader) {
    if (!context.lasting.contains(topic)
        ? context.calm || random.oneIn(10)
        : !context.calm && pollsLeft-- == 0) {
      close(reader);
    } else if (context.lasting.contains(topic) && context.hasFinalRecordsOf(topic, received)) {
      reader.finish();
      close(reader);
    } else {
      clientProcess.then(
          reader.poll(profile.pollSize(), ConsumerProfile.POLL_WAIT),
          got -> handle(topic, reader, got));
    }
  }

  private void handle(String topic, RecordedReader reader, Result<PollResult> result) {
    Runnable next = () -> step(topic, reader);
    if (result instanceof Result.Ok<PollResult>(var page)) {
      received.addAll(page.events());
      if (random.oneIn(10)) {
        context.mark(context.saved, new Bookmark(topic, page.recordedStart()), random);
      }
      next.run();
    } else if (ConsumerProfile.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      clientProcess.then(reader.skipExpired(), skipped -> next.run(), next);
    } else {
      clientProcess.rest(next);
    }
  }

  private void close(RecordedReader reader) {
    reader.close();
    current = null;
    received.clear();
    clientProcess.rest(this::browse);
  }
}
