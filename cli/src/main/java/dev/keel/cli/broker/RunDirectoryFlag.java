package dev.keel.cli.broker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** {@code --run-dir}: finds or makes the directory, and checks that it is in memory. */
final class RunDirectoryFlag {
  private static final Logger LOG = LoggerFactory.getLogger(RunDirectoryFlag.class);
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
  private static final List<Path> DEFAULT_PARENTS = List.of(Path.of("/dev/shm"), Path.of("/run"));

  @Option(
      names = "--run-dir",
      paramLabel = "DIR",
      description =
          "Where it keeps the proof that its disk has lost no writes. It must be in memory. Default: under /dev/shm or /run.")
  @Nullable Path chosen;

  /** Empty if none was given, and the machine has no file system in memory. */
  Optional<Path> prepare() {
    if (chosen != null) {
      prepareChosen(chosen.toAbsolutePath());
      return Optional.of(chosen);
    }
    Optional<Path> found =
        DEFAULT_PARENTS.stream()
            .map(parent -> parent.resolve("keel-" + System.getProperty("user.name")))
            .filter(RunDirectoryFlag::prepareDefault)
            .findFirst();
    if (found.isEmpty()) {
      LOG.warn(
          "Found no directory in memory. After a crash, this broker's replicas will not count until their peers have admitted them: give --run-dir to avoid that.");
    }
    return found;
  }

  private static void prepareChosen(Path directory) {
    try {
      ArgumentConverters.require(
          isInMemory(directory),
          "%s is not in memory, so a snapshot could bring an old proof back: give --run-dir a directory on tmpfs, as under /run or /dev/shm."
              .formatted(directory));
      create(directory);
      Files.delete(Files.createTempFile(directory, "probe", null));
    } catch (IOException e) {
      throw new CommandException(
          "Cannot write to the directory %s: choose another with --run-dir.".formatted(directory));
    }
  }

  /** Anyone may have made a directory of that name, and could then forge a proof in it. */
  private static boolean prepareDefault(Path directory) {
    try {
      if (!isInMemory(directory)) {
        return false;
      }
      create(directory);
      Path probe = Files.createTempFile(directory, "probe", null);
      boolean isOwn = Files.getOwner(probe).equals(Files.getOwner(directory, NOFOLLOW_LINKS));
      Files.delete(probe);
      return isOwn;
    } catch (IOException unusable) {
      return false;
    }
  }

  private static void create(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static boolean isInMemory(Path path) throws IOException {
    Path parent = path.getParent();
    return (Files.exists(path) || parent == null)
        ? IN_MEMORY.contains(Files.getFileStore(path).type())
        : isInMemory(parent);
  }
}
