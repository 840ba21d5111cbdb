package dev.keel.client.internal.session;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a client's picture of the cluster, and asks for a new one only when something is stuck. */
final class ClusterDiscovery implements ConnectionPool.Listener, PeerDirectory {
  private static final Duration SHORTEST_GAP = Duration.ofSeconds(1);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(16);

  private final ClientSession session;
  private final List<Address> seeds;
  private final List<Callback<ClusterView>> waiting = new ArrayList<>();
  private final Set<DiskId> down = new HashSet<>();
  private @Nullable ClusterView view;
  private Duration gap = SHORTEST_GAP;
  private boolean refreshDue;
  private boolean lookedLately;

  ClusterDiscovery(ClientSession session, List<Address> seeds) {
    this.session = session;
    this.seeds = seeds;
  }

  void view(Callback<ClusterView> done) {
    if (view != null) {
      done.ok(view);
    } else {
      refresh(done);
    }
  }

  void refresh(Callback<ClusterView> done) {
    waiting.add(done);
    if (waiting.size() == 1) {
      new ClusterViewRequest(
              session.loop(), candidates(), this::ask, nobodyAnswers(), this::answerAll)
          .askNext();
    }
  }

  /**
   * No leader can be found from inside a minority, and the broker that was last asked knows why.
   */
  Failure explain(Failure failure) {
    return failure.code() == ErrorCode.UNAVAILABLE && view != null && view.inMinority()
        ? Failure.MINORITY.withOutcome(failure.outcome())
        : failure;
  }

  /** Links ask this each time they dial, so a broker that stays away is looked for again. */
  @Override
  public Optional<Address> addressOf(DiskId disk) {
    Optional<Address> address = view == null ? Optional.empty() : view.addressOf(disk);
    if (address.isEmpty()) {
      lookAgain();
    } else if (down.contains(disk) && !refreshDue) {
      refreshDue = true;
      refreshIfStuck();
    }
    return address;
  }

  @Override
  public List<DiskId> watchersOf(DiskId disk) {
    return view == null ? List.of() : view.map().watchersOf(disk);
  }

  /** The picture seems to be old. A new one is asked for at once, unless that was just done. */
  void lookAgain() {
    if (!lookedLately) {
      lookedLately = true;
      session
          .loop()
          .execute(
              () ->
                  refresh(
                      result -> session.loop().schedule(SHORTEST_GAP, () -> lookedLately = false)));
    }
  }

  @Override
  public void up(DiskId peer) {
    if (down.remove(peer)) {
      gap = SHORTEST_GAP;
    }
  }

  @Override
  public void down(DiskId peer) {
    down.add(peer);
  }

  /** A broker that nothing waits for is not worth a question from each of thousands of clients. */
  private void refreshIfStuck() {
    session
        .loop()
        .schedule(
            gap.dividedBy(2),
            () -> {
              long before = session.retries().backoffs();
              session
                  .loop()
                  .schedule(
                      gap.dividedBy(2),
                      () -> {
                        if (session.retries().backoffs() == before) {
                          refreshDue = false;
                        } else {
                          gap = Collections.min(List.of(gap.multipliedBy(2), LONGEST_GAP));
                          refresh(result -> refreshDue = false);
                        }
                      });
            });
  }

  /** The seeds, and then a few brokers that were up, in case the seeds have gone. */
  private List<Address> candidates() {
    Stream<BrokerLiveness> known =
        view == null ? Stream.empty() : view.liveness().values().stream();
    Stream<Address> others =
        known
            .filter(seen -> seen.up() && !down.contains(seen.disk()))
            .map(BrokerLiveness::address)
            .limit(3);
    return Stream.concat(seeds.stream(), others).distinct().toList();
  }

  private void answerAll(Result<ClusterView> result) {
    List<Callback<ClusterView>> answered = List.copyOf(waiting);
    waiting.clear();
    answered.forEach(callback -> callback.complete(result));
  }

  private void ask(Address address, Callback<ClusterView> done) {
    session
        .connections()
        .call(
            address,
            new ClusterRequest.View(),
            done.delegateFailure(
                fresh -> {
                  if (view != null && !view.map().id().equals(fresh.map().id())) {
                    done.refuse(
                        ErrorCode.WRONG_CLUSTER,
                        "The broker at "
                            + address
                            + " now belongs to another cluster: connect afresh.");
                    return;
                  }

                  view = fresh;
                  session.router().update(fresh);
                  done.ok(fresh);
                }));
  }

  private Failure nobodyAnswers() {
    String where = seeds.stream().map(Address::toString).collect(Collectors.joining(", "));
    return Failure.refused(
        ErrorCode.UNAVAILABLE,
        "No broker answers at " + where + ": check the address, and that the cluster is running.");
  }
}
