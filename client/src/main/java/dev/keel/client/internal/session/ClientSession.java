package dev.keel.client.internal.session;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.RequestTimeouts;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.RetryBudget;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client's producers, readers and consumers share: the loop, connections, request routing
 * and shutdown. Other threads may use only {@link #submit}, {@link #submitPoll}, {@link #execute}
 * and {@link #shutDownAfter}; everything else belongs to the loop.
 */
public final class ClientSession {
  /** How long one request may take, retries included. */
  public static final Duration REQUEST_TIMEOUT = RequestTimeouts.CLIENT_REQUEST;

  public static final Failure CLOSED = Failure.refused(ErrorCode.CLOSED, "It has been closed.");

  /** A producer, reader or member, which has work to finish before the client closes. */
  public interface Resource {
    void finish(Callback<Done> done);

    /** Stops at once, failing whatever is outstanding. */
    void abort();

    /** The cluster has been restored from a backup. Tokens from before it are not valid. */
    default void restored() {}
  }

  private final Loop loop;
  private final List<Address> seeds;
  private final ClientTaskQueue taskQueue;
  private final ClusterDiscovery discovery;
  private final ConnectionPool connections;
  private final RetryBudget retries;
  private final VnodeRouter router;
  private final SignedEnds signedEnds = new SignedEnds();
  private final Set<Resource> resources = new LinkedHashSet<>();
  private final Set<Callback<?>> outstanding = new LinkedHashSet<>();
  private final CompletableFuture<Done> closed = new CompletableFuture<>();
  private int restores;

  public ClientSession(
      Loop loop, Network network, List<Address> seeds, @Nullable AccessSecret secret) {
    this.loop = loop;
    this.seeds = List.copyOf(seeds);
    this.taskQueue = new ClientTaskQueue(loop);
    this.discovery = new ClusterDiscovery(this, this.seeds);
    this.connections = ConnectionPool.ofClient(loop, network, secret, discovery);
    this.retries = new RetryBudget(loop);
    this.router = new VnodeRouter(loop, connections, retries);
    connections.listen(discovery);
    connections.listen(
        new ConnectionPool.Listener() {
          @Override
          public void restored() {
            restores++;
            loop.execute(() -> List.copyOf(resources).forEach(Resource::restored));
          }
        });
    router.onLost(discovery::refresh);
    router.onOtherRing(
        (broker, request) -> {
          if (request instanceof VnodeRequest<?> named && !(named instanceof VnodeRequest.ById)) {
            discovery.recheck(named.lastHash(), broker);
          }
        });
  }

  /** Runs an operation on the loop. A {@link KeelException} that it throws fails the future. */
  public <T> CompletableFuture<T> submit(Consumer<FutureCallback<T>> operation) {
    return begin(
        outstanding::remove,
        done -> {
          outstanding.add(done);
          operation.accept(done);
        });
  }

  /**
   * The same for a poll, which its {@link Resource} fails on an abort. Polls are many, and wait
   * long.
   */
  public <T> CompletableFuture<T> submitPoll(Consumer<FutureCallback<T>> operation) {
    return begin(done -> {}, operation);
  }

  private <T> CompletableFuture<T> begin(
      Consumer<FutureCallback<T>> onAnswer, Consumer<FutureCallback<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    FutureCallback<T> done = new FutureCallback<>(future, onAnswer);
    execute(
        future,
        () -> {
          try {
            operation.accept(done);
          } catch (KeelException e) {
            done.fail(Failure.of(e));
          }
        });
    return future;
  }

  /**
   * Runs a task on the loop; or, if the client is closed, fails the future that it would complete.
   */
  public void execute(CompletableFuture<?> future, Runnable task) {
    taskQueue.add(future, task);
  }

  /** Completes a future, and says whether that was in time: the application may do so first. */
  public static <T> boolean complete(CompletableFuture<T> future, Result<T> result) {
    return switch (result) {
      case Result.Ok<T>(var value) -> future.complete(value);
      case Result.Failed<T>(var failure) -> future.completeExceptionally(failure.toException());
    };
  }

  /** Takes a request to its vnode's leader. */
  public <R> void call(VnodeRequest<R> request, Callback<R> done) {
    call(request, REQUEST_TIMEOUT, done);
  }

  public <R> void call(VnodeRequest<R> request, Duration limit, Callback<R> done) {
    long startNanos = loop.nanoTime();
    Consumer<Supplier<VnodeId>> send =
        vnode -> route(vnode, () -> request, limit.minusNanos(loop.nanoTime() - startNanos), done);
    if (request instanceof VnodeRequest.ById<R> byId) {
      view(done.delegateFailure(view -> send.accept(byId::vnode)));
    } else {
      long hash = request.lastHash();
      discovery.findVnode(
          hash, done.delegateFailure(found -> send.accept(() -> discovery.vnodeOf(hash))));
    }
  }

  private <R> void route(
      Supplier<VnodeId> vnode,
      Supplier<VnodeRequest<R>> request,
      Duration limit,
      Callback<R> done) {
    router.callRebuilding(
        vnode,
        request,
        limit,
        Callback.of(done::ok, failure -> done.fail(discovery.explain(failure))));
  }

  /** The vnode of a hash on the ring that this client has called. A split may change it. */
  public VnodeId vnodeOf(long hash) {
    return discovery.vnodeOf(hash);
  }

  /** Asks again for the vnode of such a hash, at a broker that seems to know of a split. */
  public void recheckVnode(long hash, DiskId broker) {
    discovery.recheck(hash, broker);
  }

  /** How many restores of the cluster from a backup this client has heard of. */
  public int restores() {
    return restores;
  }

  /** The cluster's limit, which is known once any call has been answered. */
  public int maxRecordBytes() {
    return discovery.maxRecordBytes();
  }

  /**
   * Rebuilds the request for each attempt, so that it carries a member's current token. The client
   * must have a cluster view already.
   */
  public <R> void callRebuilding(
      Supplier<VnodeId> vnode, Supplier<VnodeRequest<R>> request, Callback<R> done) {
    route(vnode, request, REQUEST_TIMEOUT, done);
  }

  /** The cached cluster view, which is fetched if there is none yet. */
  public void view(Callback<ClusterView> done) {
    discovery.view(done);
  }

  public void freshView(Callback<ClusterView> done) {
    discovery.fetchView(List.of(), done);
  }

  /** A fresh view, from that broker if it answers and is in no minority. */
  public void freshViewFrom(DiskId broker, Callback<ClusterView> done) {
    discovery.fetchView(List.of(broker), done);
  }

  public void add(Resource resource) {
    resources.add(resource);
  }

  public void remove(Resource resource) {
    resources.remove(resource);
  }

  public CompletableFuture<Done> shutDownAfter(CompletableFuture<?> first) {
    execute(
        new CompletableFuture<>(),
        () -> {
          Timer limit = loop.schedule(REQUEST_TIMEOUT, this::abort);
          if (first.isDone()) {
            finish(limit); // Before any call that was made after this one.
          } else {
            var unused =
                first.whenComplete(
                    (value, thrown) -> execute(new CompletableFuture<>(), () -> finish(limit)));
          }
        });
    return closed.copy();
  }

  private void finish(Timer limit) {
    Gather.each(
        List.copyOf(resources),
        Resource::finish,
        results -> {
          limit.cancel();
          abort();
        });
  }

  public void abort() {
    List.copyOf(resources).forEach(Resource::abort);
    connections.close();
    taskQueue.close();
    List.copyOf(outstanding).forEach(done -> done.fail(CLOSED.withOutcome(Outcome.UNKNOWN)));
    closed.complete(Done.DONE);
  }

  public Loop loop() {
    return loop;
  }

  public List<Address> seeds() {
    return seeds;
  }

  public ConnectionPool connections() {
    return connections;
  }

  public SignedEnds signedEnds() {
    return signedEnds;
  }

  public RetryBudget retries() {
    return retries;
  }

  public VnodeRouter router() {
    return router;
  }
}
