package dev.keel.protocol.segment;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.stream.Stream;

/**
 * A segment's replicas: its writer and its followers.
 *
 * @param boot the one run of the writer's broker that may write it
 */
public record Placement(DiskId writer, Boot boot, List<DiskId> followers) {
  public List<DiskId> replicas() {
    return Stream.concat(Stream.of(writer), followers.stream()).toList();
  }

  public Placement replacing(DiskId out, DiskId in) {
    return new Placement(
        writer, boot, followers.stream().map(disk -> disk.equals(out) ? in : disk).toList());
  }

  public int majority() {
    return (followers.size() + 1) / 2 + 1;
  }
}
