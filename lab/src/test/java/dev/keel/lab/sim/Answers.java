package dev.keel.lab.sim;

import dev.keel.protocol.result.Done;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Watches for the answers to one kind of request, wherever they are sent. */
record Answers(SimCluster cluster) {
  /** Completes when the next has been held up, with a future for its arrival. */
  CompletableFuture<CompletableFuture<Done>> holdNextTo(Class<?> kind, Duration delay) {
    var held = new CompletableFuture<CompletableFuture<Done>>();
    var arrival = new CompletableFuture<Done>();
    onEachTo(
        kind,
        answer -> {
          if (held.complete(arrival)) {
            answer.hold(delay);
            answer.onArrival(() -> arrival.complete(Done.DONE));
          }
        });
    return held;
  }

  void onEachTo(Class<?> kind, Consumer<Transmission> listener) {
    Set<List<Long>> asked = new HashSet<>();
    cluster
        .world()
        .tap(
            sent -> {
              switch (Frame.CODEC.decode(sent.frame())) {
                case Frame.Call call when kind.isInstance(call.request()) ->
                    asked.add(List.of(sent.connection(), call.id()));
                case Frame.Answer answer
                    when asked.contains(List.of(sent.connection(), answer.id())) ->
                    listener.accept(sent);
                default -> {}
              }
            });
  }
}
