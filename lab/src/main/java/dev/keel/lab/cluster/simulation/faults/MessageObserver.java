package dev.keel.lab.cluster.simulation.faults;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decodes the frames on the wire, but only while someone listens, since that is costly. */
final class MessageObserver {
  private record CallId(long connection, long id) {}

  private record Asked(Transmission sent, Request<?> request) {}

  private final List<Consumer<ObservedMessage>> listeners = new CopyOnWriteArrayList<>();
  private final VnodeSplitStep.Detector splitSteps = new VnodeSplitStep.Detector();
  private final Map<CallId, Asked> unanswered = new HashMap<>();
  private final Map<Class<?>, Integer> counts = new HashMap<>();

  MessageObserver(World world) {
    world.tap(this::hear);
  }

  /** Gives the way to stop listening. */
  Runnable listen(Consumer<ObservedMessage> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Listens until a sighting passes a test. */
  Runnable awaitOne(Predicate<ObservedMessage> test, Consumer<ObservedMessage> next) {
    return listen(
        new Consumer<>() {
          @Override
          public void accept(ObservedMessage seen) {
            if (test.test(seen)) {
              listeners.remove(this);
              next.accept(seen);
            }
          }
        });
  }

  private void hear(Transmission sent) {
    if (listeners.isEmpty()) {
      return;
    }
    Frame frame = Frame.CODEC.decode(sent.frame());
    splitSteps.stepOf(frame).ifPresent(step -> report(sent, step, null));
    switch (frame) {
      case Frame.Call(long id, Request<?> request) -> {
        unanswered.put(new CallId(sent.connection(), id), new Asked(sent, request));
        report(sent, request, null);
      }
      case Frame.Answer answer -> {
        Asked asked = unanswered.remove(new CallId(sent.connection(), answer.id()));
        if (asked != null) {
          report(sent, asked.request(), asked.sent());
        }
      }
      case Notice.Raft raft ->
          report(sent, RaftEnvelope.CODEC.decode(raft.message()).message(), null);
      case Notice notice -> report(sent, notice, null);
      default -> {}
    }
  }

  private void report(Transmission sent, Object subject, @Nullable Transmission call) {
    var seen =
        new ObservedMessage(
            sent, subject, call, counts.merge(subject.getClass(), 1, Integer::sum) - 1);
    listeners.forEach(listener -> listener.accept(seen));
  }
}
