package dev.keel.broker.identity;

import dev.keel.common.Bytes;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines the files of a damaged or rolled-back disk by renaming them. They stay in the
 * directory, as {@code aside-1.identity} and so on, until an operator deletes them.
 *
 * <p>A marker file with the reason is written first and moved last. A start that finds the marker
 * repeats the other steps, so a crash never leaves a half-quarantined disk in use.
 */
final class QuarantinedFiles {
  private static final String MARKER = "disowned";
  private static final String PREFIX = "aside-";
  private static final Logger LOG = LoggerFactory.getLogger(QuarantinedFiles.class);

  private final Disk disk;

  QuarantinedFiles(Disk disk) {
    this.disk = disk;
  }

  static boolean isQuarantined(String file) {
    return file.startsWith(PREFIX);
  }

  /** Only the marker's existence matters, so a full disk may truncate the reason. */
  void writeMarker(String reason) {
    try (DiskFile marker = disk.open(MARKER)) {
      marker.truncate(0);
      try {
        marker.write(0, Bytes.utf8(reason).buffer());
      } catch (DiskFullException full) {
        LOG.warn("{} There is no room to note this down.", reason);
      }
      marker.flush();
    }
    disk.flushDirectory();
  }

  boolean hasMarker() {
    return disk.exists(MARKER);
  }

  /**
   * Moves every file, and leaves {@code successor} as the identity of what is then an empty disk.
   */
  void quarantineAll(DiskIdentity successor) {
    String reason = disk.readAll(MARKER).orElseThrow().toUtf8();
    String identity = DiskIdentity.FILE.name();
    String prefix = unusedPrefix();
    for (String file : disk.list()) {
      if (!isQuarantined(file) && !file.equals(MARKER) && !file.equals(identity)) {
        disk.rename(file, prefix + file);
      }
    }
    // The identity is copied and then replaced, so that the cluster's map is never missing.
    if (!disk.list().contains(prefix + identity)) {
      disk.readAll(identity).ifPresent(old -> disk.replace(prefix + identity, old));
    }
    successor.saveTo(disk);
    disk.rename(MARKER, prefix + MARKER);
    disk.flushDirectory();
    LOG.warn(
        "{} The broker has set its files aside as {}*, and carries on as the new and empty disk {}.",
        reason,
        prefix,
        successor.disk());
  }

  private String unusedPrefix() {
    List<String> files = disk.list();
    return IntStream.rangeClosed(1, files.size())
        .mapToObj(number -> PREFIX + number + ".")
        .filter(prefix -> !files.contains(prefix + MARKER))
        .findFirst()
        .orElseThrow();
  }
}
