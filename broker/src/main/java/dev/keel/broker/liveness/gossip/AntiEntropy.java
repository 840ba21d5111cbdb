package dev.keel.broker.liveness.gossip;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GossipMessage;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the brokers that probing cannot, because they are not believed to be up: all of them at a
 * start, and the other side after a partition. It also makes good any news that was missed.
 */
public final class AntiEntropy {
  private static final int GREETED_AT_ONCE = 8;
  private static final int ROUNDS_PER_HAIL = 5;
  private static final int LEAST_ROUNDS_PER_EXCHANGE = 25;

  /** How long a broker whose seeds disown it looks for its own cluster before it gives up. */
  private static final int ROUNDS_OF_GRACE = 15;

  private final Loop loop;
  private final MemberList members;
  private final ClusterMapStore saved;
  private final GossipMessenger gossipMessenger;
  private final List<Address> seeds;
  private final Consumer<Failure> onWrongCluster;
  private final MembershipCache<List<Address>> strays;
  private @Nullable Address foreignSeed;
  private boolean introduced;
  private boolean metAnyone;
  private long roundsDisowned;
  private long round;

  public AntiEntropy(
      Loop loop,
      MemberList members,
      ClusterMapStore saved,
      GossipMessenger gossipMessenger,
      List<Address> seeds,
      Consumer<Failure> onWrongCluster) {
    this.loop = loop;
    this.members = members;
    this.saved = saved;
    this.gossipMessenger = gossipMessenger;
    this.seeds = seeds;
    this.onWrongCluster = onWrongCluster;
    this.strays = new MembershipCache<>(members, saved, this::findStrays);
  }

  public void runRound() {
    round++;
    if (!introduced) {
      introduce();
    } else if (round % ROUNDS_PER_HAIL == 0) {
      someOf(strays.get().stream(), 1).forEach(this::hail);
    }
    // An exchange grows with the cluster, so it grows rarer in step.
    if (round % Math.max(LEAST_ROUNDS_PER_EXCHANGE, members.up().size()) == 0) {
      members.neighbours(loop.random()).stream()
          .limit(1)
          .forEach(peer -> gossipMessenger.exchange(peer.address(), Callback.ignore()));
    }
    giveUpIfDisowned();
  }

  private void introduce() {
    Stream.concat(someOf(seeds.stream(), GREETED_AT_ONCE), someOf(roster(), GREETED_AT_ONCE))
        .distinct()
        .forEach(this::greet);
  }

  private void greet(Address address) {
    gossipMessenger.exchange(
        address,
        Callback.of(
            reply -> introduced |= isFellow(reply),
            failure -> {
              if (failure.code() == ErrorCode.WRONG_CLUSTER && seeds.contains(address)) {
                foreignSeed = address;
              }
            }));
  }

  private boolean isFellow(GossipMessage reply) {
    return Objects.equals(reply.cluster(), saved.cluster())
        && !reply.sender().disk().equals(members.self().disk());
  }

  private List<Address> findStrays() {
    List<MemberState> known = members.all();
    Set<Address> live =
        known.stream()
            .filter(MemberState::isUp)
            .map(MemberState::address)
            .collect(Collectors.toSet());
    return Stream.concat(
            Stream.concat(seeds.stream(), roster()), known.stream().map(MemberState::address))
        .filter(address -> !live.contains(address))
        .distinct()
        .toList();
  }

  /** A seed that is just another name for a live broker stays a stray, and earns no exchange. */
  private void hail(Address stray) {
    gossipMessenger.hail(
        stray,
        result -> {
          if (result instanceof Result.Ok<GossipMessage>(var reply)
              && reply.sender().address().equals(stray)) {
            gossipMessenger.exchange(stray, Callback.ignore());
          }
        });
  }

  private void giveUpIfDisowned() {
    metAnyone |= !members.up().isEmpty();
    if (foreignSeed != null && !metAnyone && ++roundsDisowned == ROUNDS_OF_GRACE) {
      onWrongCluster.accept(
          Failure.refused(
              ErrorCode.WRONG_CLUSTER,
              ("This data directory belongs to cluster %s, but the seed %s belongs to another:"
                      + " correct the seeds, or use an empty directory."
                      + " After a restore, check that keel restore gave every copy the same name.")
                  .formatted(saved.cluster(), foreignSeed)));
    }
  }

  private Stream<Address> roster() {
    return Stream.ofNullable(saved.current())
        .flatMap(map -> map.roster().stream())
        .map(Broker::address);
  }

  private Stream<Address> someOf(Stream<Address> addresses, int count) {
    Address own = members.self().address();
    var others = new ArrayList<>(addresses.filter(other -> !other.equals(own)).distinct().toList());
    Collections.shuffle(others, loop.random());
    return others.stream().limit(count);
  }
}
