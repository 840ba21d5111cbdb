package dev.keel.broker.identity;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.runtime.RunDirectory;

/**
 * This broker's disk.
 *
 * @param diskLoop may block, to save the map to {@code disk}
 */
public record LocalDisk(
    DiskIdentity identity,
    Disk disk,
    RunDirectory runDirectory,
    Loop diskLoop,
    WatermarkTracker watermarkTracker,
    LocalTenure tenure,
    GivenUpDisks givenUp) {}
