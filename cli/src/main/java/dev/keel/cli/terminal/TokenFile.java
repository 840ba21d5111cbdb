package dev.keel.cli.terminal;

import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.runtime.real.text.SavedText;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/**
 * A file of access tokens, one a line. No flag takes a token itself, since {@code ps} would show
 * it.
 */
public final class TokenFile {
  private TokenFile() {}

  /** At least one token. An error never quotes the file's contents. */
  public static List<AccessSecret> read(Path file) {
    List<String> lines = SavedText.read(file).lines().toList();
    List<AccessSecret> secrets = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Setting token = Setting.of(line, "line " + (i + 1));
      try {
        secrets.add(AccessSecret.parse(token.value()));
      } catch (KeelException malformed) {
        throw new CommandException(
            "The file %s does not hold an access token in %s: write only the token there, as Keel printed it."
                .formatted(file, token.origin()));
      }
    }
    if (secrets.isEmpty()) {
      throw new CommandException("The file " + file + " does not hold an access token.");
    }
    return List.copyOf(secrets);
  }

  /** The token that a client presents, from the file that a setting names. */
  public static AccessSecret firstIn(Setting file) {
    return file.read(path -> read(TypedPath.parse(path)).getFirst());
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
}
