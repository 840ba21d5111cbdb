package dev.keel.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The vnodes in the order of their arcs, which together cover every 64-bit hash. */
public record Ring(List<Vnode> vnodes) {
  public static final int MAX_VNODES = 4_096;

  public Ring {
    if (vnodes.isEmpty() || vnodes.getFirst().start() != Long.MIN_VALUE) {
      throw new IllegalArgumentException("A ring must cover every hash.");
    }
    vnodes = VnodeList.of(vnodes);
  }

  /** The vnode that owns the topic or group of this name. */
  public VnodeId ownerOf(String name) {
    return at(hashOf(name)).id();
  }

  public Vnode at(long hash) {
    return vnodes.get(indexOf(hash));
  }

  /** Whether a segment of the topic of this name is from before a recovery of its vnode. */
  public boolean predatesRecovery(String topic, long segmentNumber) {
    return segmentNumber < at(hashOf(topic)).fence().floor();
  }

  /** The epoch of the latest map that ordered the recovery of a vnode, or zero. */
  public long lastRecoveryEpoch() {
    return vnodes.stream().mapToLong(Vnode::recoveryEpoch).max().orElseThrow();
  }

  public Optional<Vnode> find(VnodeId id) {
    return Optional.ofNullable(VnodeList.of(vnodes).find(id));
  }

  public long lastHashOf(Vnode vnode) {
    return lastHashOf(indexOf(vnode.start()));
  }

  /** The vnode whose arc follows this one's. */
  public Optional<Vnode> after(Vnode vnode) {
    int next = indexOf(vnode.start()) + 1;
    return next < vnodes.size() ? Optional.of(vnodes.get(next)) : Optional.empty();
  }

  /** The children of the splits that are not complete. */
  public List<Vnode> pendingChildren() {
    return vnodes.stream().filter(vnode -> vnode.parent() != null).toList();
  }

  /** Whether a vnode is the parent or the child of a split that is not complete. */
  public boolean isSplitting(VnodeId id) {
    return pendingChildren().stream()
        .anyMatch(child -> id.equals(child.id()) || id.equals(child.parent()));
  }

  /** Where the upper half of an arc starts. */
  public static long middleOf(long firstHash, long lastHash) {
    return firstHash + ((lastHash - firstHash) >>> 1) + 1;
  }

  /** The ring in which a new, pending vnode on these replicas has the upper half of an arc. */
  public Ring split(Vnode parent, List<DiskId> replicas, Era era) {
    int highestId = vnodes.stream().mapToInt(vnode -> vnode.id().value()).max().orElseThrow();
    var id = new VnodeId(Math.max(highestId + 1, era.firstVnode().value()));
    long start = middleOf(parent.start(), lastHashOf(parent));
    var fence = new RecoveryFence(parent.fence().count(), List.of());
    return with(new Vnode(id, start, ReplicaSet.ofChild(replicas), parent.id(), fence));
  }

  /** The ring in which a new vnode has the rest of the arc that it starts in. */
  private Ring with(Vnode child) {
    List<Vnode> grown = new ArrayList<>(vnodes);
    grown.add(indexOf(child.start()) + 1, child);
    return new Ring(List.copyOf(grown));
  }

  /** The ring in which the splits that made these vnodes are complete. */
  public Ring withSplitsCompleted(Set<VnodeId> children) {
    return new Ring(
        vnodes.stream()
            .map(vnode -> children.contains(vnode.id()) ? vnode.completed() : vnode)
            .toList());
  }

  /** Where the topic or group of this name lies on the ring. */
  public static long hashOf(String name) {
    return Hashing.xxh3_64().hashBytesToLong(name.getBytes(UTF_8));
  }

  long lastHashOf(int index) {
    return index + 1 == vnodes.size() ? Long.MAX_VALUE : vnodes.get(index + 1).start() - 1;
  }

  int indexOf(long hash) {
    // Arcs are equal when they are founded, so there is a good first guess.
    int guess = (int) Math.unsignedMultiplyHigh(hash - Long.MIN_VALUE, vnodes.size());
    boolean notBefore = vnodes.get(guess).start() <= hash;
    boolean notAfter = guess + 1 == vnodes.size() || hash < vnodes.get(guess + 1).start();
    int low = notBefore ? guess : 0;
    int high = notAfter ? guess : vnodes.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (vnodes.get(middle).start() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
