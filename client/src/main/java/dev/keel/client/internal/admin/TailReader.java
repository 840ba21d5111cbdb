package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.TopicRequest.ReadOrphans;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads an orphaned tail's batches to its end, and passes over damage. */
record TailReader(
    ClientSession session, OrphanedTail tail, BiConsumer<Batch, List<TracedRecord>> each) {

  /** {@code failed} gets only a failure, and otherwise {@code next} runs. */
  void read(long from, Callback<?> failed, Runnable next) {
    if (from >= tail.to()) {
      next.run();
      return;
    }
    session.call(
        new ReadOrphans(tail, from),
        failed.delegateFailure(
            read -> {
              for (Batch batch : read.batches()) {
                each.accept(batch, TracedRecord.allIn(batch, tail));
              }
              read(
                  read.batches().isEmpty() ? from + 1 : read.batches().getLast().end(),
                  failed,
                  next);
            }));
  }
}
