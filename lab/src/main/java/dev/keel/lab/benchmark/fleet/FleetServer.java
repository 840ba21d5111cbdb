package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.system.SystemUnderTest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** One server of a fleet: its data directory, its log, and each process that has run on them. */
public final class FleetServer {
  private static final int LAST_LINES = 10;
  private static final int LAST_BYTES = 4096;

  private final SystemUnderTest.Site site;
  private final SystemUnderTest.Server server;
  private final FleetNetwork network;
  private final ChildProcesses children;
  private final Path log;
  private final List<ServerProcess> incarnations = new CopyOnWriteArrayList<>();
  private boolean retired;

  FleetServer(
      SystemUnderTest.Site site,
      SystemUnderTest.Server server,
      FleetNetwork network,
      ChildProcesses children) {
    this.site = site;
    this.server = server;
    this.network = network;
    this.children = children;
    this.log = Path.of(site.directory() + ".log");
  }

  /** Gives it an empty disk that is ready to start on. */
  public synchronized void wipe() {
    if (retired) {
      throw new IllegalStateException("The run is over, so no disk may be prepared.");
    }
    try {
      loseMemory();
      Folders.delete(site.directory());
      Files.createDirectories(site.directory());
      server.prepare();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Deletes what a reboot or a power cut would take, such as continuity proofs. It must be down.
   */
  public void loseMemory() {
    Folders.delete(site.runDirectory());
  }

  /** All that is on its disk lies under this. */
  public Path directory() {
    return site.directory();
  }

  long storedBytes() {
    return Folders.bytesIn(site.directory().toFile());
  }

  /**
   * With these flags dd only calls posix_fadvise, which needs no privilege and spares other files.
   */
  void dropFromPageCache() {
    // A file may be deleted between being found and being opened.
    Shell.require(
        """
        find '%s' -type f 2>/dev/null | while read -r file; do
          dd if="$file" iflag=nocache count=0 status=none || [[ ! -e $file ]]
        done
        """
            .formatted(site.directory()));
  }

  public Path log() {
    return log;
  }

  public void start() {
    incarnations.add(
        new ServerProcess(children.start(network.enter(site.index(), server.command()), log)));
  }

  /** The process that was started last. */
  public ServerProcess serverProcess() {
    return incarnations.getLast();
  }

  Stream<ServerProcess> incarnations() {
    return incarnations.stream();
  }

  boolean owns(int port) {
    return port >= site.firstPort() && port < site.firstPort() + PortBlock.SIZE - 1;
  }

  Stream<String> unexpectedExits() {
    return incarnations()
        .flatMapToInt(serverProcess -> serverProcess.unexpectedExit().stream())
        .mapToObj(
            status ->
                "Server %d exited by itself with status %d, and %s ends:\n%s"
                    .formatted(site.index(), status, log, lastLines()));
  }

  /** Deletes its data for good, and keeps its log. */
  synchronized void retire() {
    retired = true;
    loseMemory();
    Folders.delete(site.directory());
  }

  private String lastLines() {
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      long length = file.length();
      byte[] end = new byte[(int) Math.min(LAST_BYTES, length)];
      file.seek(length - end.length);
      file.readFully(end);
      List<String> lines = new String(end, StandardCharsets.UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - LAST_LINES), lines.size()));
    } catch (IOException e) {
      return "(it cannot be read: " + e.getMessage() + ")";
    }
  }
}
