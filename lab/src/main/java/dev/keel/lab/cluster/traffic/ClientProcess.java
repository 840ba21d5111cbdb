package dev.keel.lab.cluster.traffic;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client process. {@code name} is what the log of faults calls its host. */
public final class ClientProcess {
  final Loop loop;
  final Network network;
  final InternalClient keel;
  final boolean hasAccessToken;
  final RandomChoices random;
  final HistoryRecorder recorder;
  final HistoryRecorder probes;

  public ClientProcess(
      String name,
      Loop loop,
      Network network,
      List<Address> seeds,
      @Nullable AccessSecret secret,
      HistoryRecorder recorder) {
    this.loop = loop;
    this.network = network;
    this.keel =
        InternalClient.on(
            loop,
            network,
            seeds,
            secret == null
                ? ClientOptions.DEFAULT
                : ClientOptions.DEFAULT.withAccessToken(secret.reveal()));
    this.hasAccessToken = secret != null;
    this.random = new RandomChoices(loop.random());
    this.recorder = recorder.on(name);
    this.probes = recorder.pinnedOn(hostsOf(name).getLast());
  }

  /**
   * A client process's probes are owed no progress, so the history has them on a host of their own.
   */
  public static List<String> hostsOf(String name) {
    return List.of(name, name + "/probes");
  }

  /** Goes on in a task of its own, since a future would swallow what {@code next} throws. */
  <T> void then(CompletableFuture<T> answer, Consumer<T> next) {
    var unused =
        answer.whenComplete((value, thrown) -> loop.execute(() -> next.accept(answer.join())));
  }

  /** Goes on with the answer, or after a failure, and a short rest, with {@code otherwise}. */
  <T> void then(CompletableFuture<Result<T>> answer, Consumer<T> next, Runnable otherwise) {
    then(answer, result -> Callback.of(next, failure -> rest(otherwise)).complete(result));
  }

  /** For a question that only guides the client, and is no part of the history. */
  <T> void look(CompletableFuture<T> answer, Consumer<T> next) {
    var unused = answer.thenAccept(value -> loop.execute(() -> next.accept(value)));
  }

  void rest(Runnable next) {
    loop.schedule(random.millis(20, 200), next);
  }

  /** For a call whose answer matters only to the history. */
  void abandon(CompletableFuture<?> answer) {
    then(answer, ignored -> {});
  }
}
