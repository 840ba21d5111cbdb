package dev.keel.broker.cluster.map;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.StateMachine;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of the root group: the cluster's map and its access tokens. */
public final class RootState implements StateMachine<RootCommand, ClusterMap> {
  record Snapshot(@Nullable ClusterMap map, Map<DiskId, Long> removals, long termOfLastSkip) {}

  /** More than a cluster has brokers, so only a process that was away for years is forgotten. */
  private static final int MAX_REMOVALS = 2048;

  /** More changes of the map than a lost part of the log can have made. */
  private static final long EPOCHS_PER_JUMP = 1L << 24;

  /** For a skip without a jump, which only logs from before the restart rule hold. */
  private static final int EPOCHS_PER_TERM = 32;

  /** Skips use half of an era's epochs, so changes can never run out of them. */
  private static final long ROOM_FOR_SKIPS = 1L << 31;

  private static final Failure REMOVED =
      Failure.refused(
          ErrorCode.FORBIDDEN,
          "This broker has been removed, so stop it. If it is started again, it joins anew.");

  private static final Codec<Snapshot> CODEC = Codec.of(Snapshot.class);

  private static final Codec<AccessList.Update> TOKEN_PAGES = Codec.of(AccessList.Update.class);

  private final Runnable onTokensChanged;

  /**
   * For each disk that left the roster on an operator's order, the first epoch without it. A
   * recovered root also keeps those that left without one, as zero.
   */
  private final SequencedMap<DiskId, Long> removals = new LinkedHashMap<>();

  private @Nullable ClusterMap map;
  private AccessList tokens = AccessList.EMPTY;
  private long termOfLastSkip;

  public RootState(Runnable onTokensChanged) {
    this.onTokensChanged = onTokensChanged;
  }

  public AccessList tokens() {
    return tokens;
  }

  public @Nullable ClusterMap map() {
    return map;
  }

  /** Whether the terms have jumped since the last {@link RootCommand.SkipEpochs}. */
  public boolean mustSkipEpochsIn(Term term) {
    return term.hasJumpedSince(new Term(termOfLastSkip));
  }

  /** Whether this root itself took the disk off the roster, and so knows why. */
  public boolean hasTakenOff(DiskId disk) {
    return removals.containsKey(disk);
  }

  @Override
  public Result<ClusterMap> apply(RootCommand command, Term term) {
    return switch (command) {
      case RootCommand.Initialize(var initial) ->
          setMap(
              map == null || map.epoch() < initial.epoch()
                  ? initial
                  : map.following(initial.lineage()));
      case RootCommand.RegisterBroker(var broker, var replaces, long startEpoch) ->
          removals.getOrDefault(broker.disk(), 0L) > startEpoch
              ? Result.failed(REMOVED)
              : register(initializedMap(), broker, replaces);
      case RootCommand.RaiseFeatureLevel(int level) -> raiseFeatureLevel(initializedMap(), level);
      case RootCommand.OrderDeparture(var order) -> setDeparture(initializedMap(), order);
      case RootCommand.CreateToken(var request) ->
          AccessListRules.create(tokens, request).map(this::setTokens);
      case RootCommand.RevokeToken(var request) ->
          AccessListRules.revoke(tokens, request).map(this::setTokens);
      case RootCommand.MergeTokens(var update) -> Result.ok(setTokens(tokens.merge(update)));
      case RootCommand.Recover(var recovered, var list) -> {
        termOfLastSkip = term.value();
        yield setMap(recovered).map(same -> setTokens(list));
      }
      case RootCommand.SkipEpochs skip -> skipEpochs(initializedMap(), term);
      case RootCommand.ReplaceMap(var next) ->
          next.epoch() == initializedMap().epoch() + 1
              ? replaceMap(initializedMap(), next)
              : Result.refused(ErrorCode.CONFLICT, "The map has changed meanwhile.");
    };
  }

  private ClusterMap initializedMap() {
    return requireNonNull(map, "The root is begun before all else.");
  }

  private Result<ClusterMap> skipEpochs(ClusterMap old, Term term) {
    long skipped =
        mustSkipEpochsIn(term)
            ? EPOCHS_PER_JUMP
            : EPOCHS_PER_TERM * (term.value() - termOfLastSkip);
    long epoch = Math.min(old.epoch() + skipped, Era.of(old.epoch()).firstEpoch() + ROOM_FOR_SKIPS);
    termOfLastSkip = term.value();
    return setMap(old.inEpoch(Math.max(old.epoch(), epoch)));
  }

  private Result<ClusterMap> replaceMap(ClusterMap old, ClusterMap next) {
    if (old.root().recovery() != null) {
      old.lost().stream()
          .filter(disk -> next.broker(disk).isEmpty())
          .forEach(disk -> removals.putIfAbsent(disk, 0L));
    }
    for (DiskId disk : old.departures().keySet()) {
      if (next.broker(disk).isEmpty()) {
        removals.putLast(disk, next.epoch());
      }
    }
    while (removals.size() > MAX_REMOVALS) {
      removals.pollFirstEntry();
    }
    return setMap(next);
  }

  private Result<ClusterMap> register(ClusterMap old, Broker broker, @Nullable DiskId replaces) {
    if (old.roster().contains(broker)) {
      return Result.ok(old);
    }
    if (!broker.featureLevels().contains(old.featureLevel())) {
      return Result.failed(cannotSpeak(broker, old.featureLevel()));
    }
    if (otherDiskWithIdOf(broker, old)
        .filter(rival -> !rival.disk().equals(replaces))
        .isPresent()) {
      return Result.failed(idTaken(broker));
    }
    // The broker keeps its place, so that the copysets stay as they are.
    List<Broker> roster =
        Stream.concat(old.roster().stream(), Stream.of(broker))
            .map(
                other ->
                    other.id().equals(broker.id()) || other.disk().equals(broker.disk())
                        ? broker
                        : other)
            .distinct()
            .toList();

    return setMap(old.withRoster(roster).inNextEpoch());
  }

  private Result<ClusterMap> setDeparture(ClusterMap old, ClusterRequest.SetDeparture order) {
    ClusterMap next = old.withDeparture(order.disk(), order.departure());
    if (order.epoch() != old.epoch() || old.broker(order.disk()).isEmpty() || next.equals(old)) {
      return Result.ok(old);
    }
    if (!old.isDraining(order.disk())
        && next.zoneRule().countSpread(next.staying().stream()) < ZoneRule.REPLICAS) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "Its replicas would have nowhere to go: first add a broker, in the same zone if it has one."
              + " If its zone is a mistake, start it, or an empty broker with its id, in the right one.");
    }
    return setMap(next.inNextEpoch());
  }

  /** The roster's broker with the same id, if it has another disk. */
  private static Optional<Broker> otherDiskWithIdOf(Broker broker, ClusterMap map) {
    return map.roster().stream()
        .filter(other -> other.id().equals(broker.id()) && !other.disk().equals(broker.disk()))
        .findFirst();
  }

  public static Failure idTaken(Broker broker) {
    return Failure.refused(
        ErrorCode.CONFLICT,
        "Another broker is running with the id %s: stop it, or choose another id."
            .formatted(broker.id()));
  }

  public static Failure cannotSpeak(Broker broker, int level) {
    return Failure.refused(
        ErrorCode.CONFLICT,
        "The build of broker %s speaks feature level %s, and not %d: start it with a build that does."
            .formatted(broker.id(), broker.featureLevels(), level));
  }

  private Result<ClusterMap> raiseFeatureLevel(ClusterMap old, int level) {
    if (level <= old.featureLevel()) {
      return Result.ok(old);
    }
    return old.serving().stream()
        .filter(broker -> !broker.featureLevels().contains(level))
        .findFirst()
        .map(behind -> Result.<ClusterMap>failed(cannotSpeak(behind, level)))
        .orElseGet(() -> setMap(old.withFeatureLevel(level).inNextEpoch()));
  }

  private ClusterMap setTokens(AccessList next) {
    tokens = next;
    onTokensChanged.run();
    return initializedMap();
  }

  private Result<ClusterMap> setMap(ClusterMap next) {
    map = next;
    return Result.ok(next);
  }

  @Override
  public List<Bytes> snapshot() {
    List<Bytes> chunks =
        new ArrayList<>(List.of(CODEC.encode(new Snapshot(map, removals, termOfLastSkip))));
    for (long after = 0; after < tokens.created(); ) {
      AccessList.Update page = tokens.pageAfter(after);
      chunks.add(TOKEN_PAGES.encode(page));
      after = page.created();
    }
    return chunks;
  }

  @Override
  public void restore(List<Bytes> snapshot) {
    Snapshot saved = CODEC.decode(snapshot.getFirst());
    map = saved.map();
    termOfLastSkip = saved.termOfLastSkip();
    removals.clear();
    removals.putAll(saved.removals());
    tokens = AccessList.EMPTY;
    for (Bytes page : snapshot.subList(1, snapshot.size())) {
      tokens = tokens.merge(TOKEN_PAGES.decode(page));
      onTokensChanged.run();
    }
  }
}
