package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives up absent brokers' disks for good, which ends every wait for them. Without {@code
 * acceptLoss} a call changes nothing, and only checks the order and says what is at risk.
 */
public record DiskGiveUps(ClientSession session) {
  public CompletableFuture<GiveUpPlan> ofBrokers(List<String> names, boolean acceptLoss) {
    return giveUp(map -> named(map, names), acceptLoss);
  }

  public CompletableFuture<GiveUpPlan> ofZone(String zone, boolean acceptLoss) {
    return giveUp(map -> inZone(map, new Zone(zone)), acceptLoss);
  }

  private static Result<List<Broker>> named(ClusterMap map, List<String> names) {
    List<Broker> brokers = new ArrayList<>();
    for (String name : new LinkedHashSet<>(names)) {
      Optional<Broker> broker = map.brokerNamed(new BrokerId(name));
      if (broker.isEmpty()) {
        return missing("broker", name);
      }
      brokers.add(broker.get());
    }
    return Result.ok(brokers);
  }

  private static Result<List<Broker>> inZone(ClusterMap map, Zone zone) {
    List<Broker> brokers = map.roster().stream().filter(each -> zone.equals(each.zone())).toList();
    return brokers.isEmpty() ? missing("zone", zone.value()) : Result.ok(brokers);
  }

  private static Result<List<Broker>> missing(String kind, String name) {
    return Result.refused(
        ErrorCode.BAD_REQUEST,
        "There is no %s '%s': keel cluster status lists them.".formatted(kind, name));
  }

  private CompletableFuture<GiveUpPlan> giveUp(
      Function<ClusterMap, Result<List<Broker>>> choice, boolean acceptLoss) {
    return session.submit(
        done ->
            session.freshView(
                done.delegateFailure(
                    view ->
                        done.<List<Broker>>delegateFailure(
                                brokers -> order(brokers, view, acceptLoss, done))
                            .complete(choice.apply(view.map())))));
  }

  private void order(
      List<Broker> brokers, ClusterView view, boolean acceptLoss, Callback<GiveUpPlan> done) {
    Optional<DiskId> running = view.map().rosterDisks().stream().filter(view::isUp).findFirst();
    if (running.isEmpty()) {
      done.refuse(ErrorCode.UNAVAILABLE, "No broker of the roster is running.");
      return;
    }
    session
        .connections()
        .call(
            running.get(),
            new ClusterRequest.GiveUp(brokers.stream().map(Broker::disk).toList(), acceptLoss),
            done.delegateFailure(ordered -> done.ok(GiveUpPlan.of(brokers, view))));
  }
}
