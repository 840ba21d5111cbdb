package dev.keel.protocol.segment;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import java.util.List;
import java.util.stream.Stream;

/**
 * A segment's replicas: its writer and its followers.
 *
 * @param boot the one run of the writer's broker that may write it
 * @param tenures the tenure in which each of the {@link #replicas} is admitted, in their order. It
 *     is empty if all are in their first
 */
public record Placement(DiskId writer, Boot boot, List<DiskId> followers, List<Tenure> tenures) {
  public Placement {
    tenures =
        tenures.isEmpty() || tenures.stream().allMatch(Tenure.FIRST::equals) ? List.of() : tenures;
  }

  public Placement(DiskId writer, Boot boot, List<DiskId> followers) {
    this(writer, boot, followers, List.of());
  }

  public List<DiskId> replicas() {
    return Stream.concat(Stream.of(writer), followers.stream()).toList();
  }

  /** The only tenure of a replica that counts toward a majority. */
  public Tenure tenureOf(DiskId replica) {
    return tenures.isEmpty() ? Tenure.FIRST : tenures.get(replicas().indexOf(replica));
  }

  /** With another follower in the place of {@code out}, or the same one in another tenure. */
  public Placement replacing(DiskId out, DiskId in, Tenure tenure) {
    return new Placement(
        writer,
        boot,
        followers.stream().map(disk -> disk.equals(out) ? in : disk).toList(),
        replicas().stream().map(disk -> disk.equals(out) ? tenure : tenureOf(disk)).toList());
  }

  /** As a sealed segment keeps it, since no majority decides anything more. */
  public Placement withoutTenures() {
    return new Placement(writer, boot, followers);
  }

  public int majority() {
    return (followers.size() + 1) / 2 + 1;
  }
}
