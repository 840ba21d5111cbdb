package dev.keel.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's id, and those that it has had. A cluster takes a new id wherever its history may
 * fork: at a declared restore, and at a recovery that gives up half of the roster.
 *
 * @param forks oldest first
 */
public record ClusterLineage(ClusterId id, List<Fork> forks) {
  /**
   * One change of the id.
   *
   * @param parent the id until then
   * @param restore the name of a declared restore, or null for a recovery
   * @param epoch of a recovery's first map, and zero for a restore
   */
  public record Fork(ClusterId parent, @Nullable String restore, long epoch) {}

  /**
   * The id from the initialization or the last restore. Brokers of one origin gossip, since that is
   * how the survivors of a recovery get its map. A restore's copies are told by the operator.
   */
  public ClusterId origin() {
    ClusterId origin = id;
    for (int i = forks.size() - 1; i >= 0 && forks.get(i).restore() == null; i--) {
      origin = forks.get(i).parent();
    }
    return origin;
  }

  /** Whether this descends from the other, or is a restore to before the other's recoveries. */
  public boolean supersedes(ClusterLineage other) {
    return hasHad(other.id) || (hasHad(other.origin()) && !origin().equals(other.origin()));
  }

  /** The names of the declared restores, oldest first. */
  public List<String> restores() {
    return forks.stream().flatMap(fork -> Stream.ofNullable(fork.restore())).toList();
  }

  /** The epoch at which a recovery last changed the id, or zero. */
  public long lastRecoveryEpoch() {
    return forks.stream().mapToLong(Fork::epoch).max().orElse(0);
  }

  /** Every copy derives the same id, also that of a broker which had missed a recovery. */
  public ClusterLineage restoredAs(String name) {
    long derived = Hashing.xxh3_64(origin().value()).hashBytesToLong(name.getBytes(UTF_8));
    return then(new ClusterId(derived), new Fork(id, name, 0));
  }

  public ClusterLineage recoveredAs(ClusterId next, long epoch) {
    return then(next, new Fork(id, null, epoch));
  }

  /** The same id, with no claim to supersede any other. */
  public ClusterLineage withoutForks() {
    return new ClusterLineage(id, List.of());
  }

  private boolean hasHad(ClusterId earlier) {
    return forks.stream().anyMatch(fork -> fork.parent().equals(earlier));
  }

  private ClusterLineage then(ClusterId next, Fork fork) {
    return new ClusterLineage(next, Stream.concat(forks.stream(), Stream.of(fork)).toList());
  }
}
