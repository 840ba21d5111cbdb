package dev.keel.microraft.fuzz;

import dev.keel.microraft.Breach;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One machine: a store that lasts, and a node that comes and goes. */
final class Member implements Transport {
  private record Running(RaftNode node, Life life) {}

  private final Group group;
  private final Name name;
  private final RaftConfig config;
  private final LossyStore store = new LossyStore();
  private @Nullable Running running;
  private boolean destroyed;

  Member(Group group, Name name, RaftConfig config) {
    this.group = group;
    this.name = name;
    this.config = config;
  }

  Name name() {
    return name;
  }

  /** The node, unless it has crashed, or has stopped because it was removed from the group. */
  Optional<RaftNode> node() {
    return running == null || isRetired() ? Optional.empty() : Optional.of(running.node());
  }

  boolean isRetired() {
    return destroyed
        || (running != null && running.node().getStatus() == RaftNodeStatus.TERMINATED);
  }

  void start() {
    if (running != null || destroyed) {
      return;
    }
    Life life = new Life(group.agenda, group.random, group.referee);
    var builder =
        RaftNode.newBuilder()
            .setGroupId("fuzzed")
            .setConfig(config)
            .setExecutor(life)
            .setTransport(this)
            .setStore(store)
            .setStateMachine(new Digest(group.referee))
            .setRaftNodeReportListener(group.referee::reported)
            .setClock(group.agenda)
            .setRandom(group.random);
    store
        .restore()
        .ifPresentOrElse(
            builder::setRestoredState,
            () -> builder.setLocalEndpoint(name).setInitialGroupMembers(group.founders()));
    running = new Running(builder.build(), life);
    var unused =
        running
            .node()
            .start()
            .exceptionally(
                failure -> {
                  group.referee.found(Breach.NODE_FAILED, "could not start: " + failure);
                  return null;
                });
  }

  void crash() {
    if (running != null && !isRetired()) {
      running.life().end();
      running = null;
      store.crash(group.random);
    }
  }

  void destroy() {
    crash();
    destroyed = true;
  }

  void stall(long millis) {
    if (running != null) {
      running.life().stall(millis);
    }
  }

  @Override
  public void send(RaftEndpoint to, RaftMessage message) {
    Member receiver = group.member(to);
    group.links.carry(
        name, receiver.name(), () -> receiver.node().ifPresent(node -> node.handle(message)));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }
}
