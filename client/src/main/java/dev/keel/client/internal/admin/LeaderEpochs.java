package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ElectListener;
import dev.keel.protocol.wire.VnodeRequest.ListLeaderEpochs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the vnodes which listeners lead the Kafka producers of one owner and client id. */
public final class LeaderEpochs {
  private final ClientSession session;
  private final ProducerId name;
  private final @Nullable String owner;

  public LeaderEpochs(ClientSession session, String clientId, @Nullable String owner) {
    ProducerId unowned = ProducerId.named("kafka-leader/" + clientId);
    this.session = session;
    this.name = owner == null ? unowned : unowned.ownedBy(owner);
    this.owner = owner;
  }

  /** The topic's epoch after the election, whoever has won it. */
  public CompletableFuture<Optional<LeaderEpoch>> elect(
      TopicName topic, int candidate, ElectListener.Condition condition, Duration limit) {
    var request = new ElectListener(topic, name, candidate, condition, owner);
    return session
        .<ElectListener.Elected>submit(done -> session.call(request, limit, done))
        .thenApply(elected -> Optional.ofNullable(elected.epoch()));
  }

  /** The epoch of each topic that has one. */
  public CompletableFuture<Map<String, LeaderEpoch>> ofAllTopics() {
    return session
        .<List<ListLeaderEpochs.Epochs>>submit(
            done ->
                new NameListing<>(
                        session,
                        (vnode, lastHash) -> new ListLeaderEpochs(vnode, lastHash, name),
                        done)
                    .begin())
        .thenApply(
            listings -> {
              Map<String, LeaderEpoch> all = new HashMap<>();
              listings.forEach(listing -> all.putAll(listing.byTopic()));
              return all;
            });
  }
}
