package dev.keel.broker.identity;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * This broker's disk.
 *
 * @param diskLoop may block, to save the map to {@code disk}
 */
public record LocalDisk(
    DiskIdentity identity,
    Disk disk,
    Loop diskLoop,
    WatermarkTracker watermarkTracker,
    DirectoryStamp stamp,
    LocalTenure tenure,
    GivenUpDisks givenUp) {

  /** Each sign that the directory is a copy, with how an operator overrules it. */
  public List<String> doubts() {
    List<String> doubts = new ArrayList<>();
    if (stamp.isCopy()) {
      doubts.add(
          "Its files have been copied, or given an owner, mode or label. If you are sure that it is the latest, delete its file '%s' and restart."
              .formatted(DirectoryStamp.FILE));
    }
    return doubts;
  }
}
