package dev.keel.broker.identity;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;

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
    LocalTenure tenure,
    GivenUpDisks givenUp) {}
