package dev.keel.cli.terminal;

import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessSecret;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * A file of access tokens, one a line. No flag takes a token itself, since {@code ps} would show
 * it.
 */
public final class TokenFile {
  private TokenFile() {}

  /** At least one token. An error never quotes the file's contents. */
  public static List<AccessSecret> read(Path file) {
    try {
      List<AccessSecret> secrets =
          Files.readAllLines(file).stream()
              .filter(line -> !line.isBlank())
              .map(AccessSecret::parse)
              .toList();
      if (secrets.isEmpty()) {
        throw AccessSecret.MALFORMED.toException();
      }
      return secrets;
    } catch (IOException unreadable) {
      throw new CommandException("The token file " + nameOf(file) + " cannot be read.");
    } catch (KeelException malformed) {
      throw new CommandException("The file " + nameOf(file) + " does not hold an access token.");
    }
  }

  /** Makes a new file that only its owner can read. */
  public static void create(Path file, String secret) {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(file, secret + "\n", StandardOpenOption.SYNC);
    } catch (FileAlreadyExistsException exists) {
      throw new CommandException("The file " + file + " exists already: choose another.");
    } catch (IOException unwritable) {
      throw new CommandException("The file " + file + " cannot be written.");
    }
  }

  /** Someone may give the token in place of its file. */
  private static String nameOf(Path file) {
    return file.toString().replaceAll("(keel_\\d+_)[\\w-]{43}", "$1(hidden)");
  }
}
