package dev.keel.runtime.real.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;

/** Reads UTF-8 as editors save it. Any other encoding is refused, and never guessed at. */
public final class SavedText {
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  private SavedText() {}

  /**
   * A file's text, {@linkplain #tidy tidied}.
   *
   * @throws UncheckedIOException with a plain sentence that names the file and the cause
   */
  public static String read(Path file) {
    try {
      return tidy(decode(Files.readAllBytes(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "The file %s cannot be read: %s.".formatted(file, causeOf(e)), e);
    }
  }

  /** Also refuses a zero byte, since English text in UTF-16 is otherwise valid UTF-8. */
  public static String decode(byte[] bytes) throws CharacterCodingException {
    String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    if (text.indexOf(0) >= 0) {
      throw new CharacterCodingException();
    }
    return text;
  }

  /**
   * Drops what an editor does not show: byte order marks, and the spaces around each line. A
   * no-break space becomes a plain one, and line feeds part the lines.
   */
  public static String tidy(String text) {
    return text.replace(BYTE_ORDER_MARK, "")
        .replace('\u00A0', ' ')
        .lines()
        .map(String::strip)
        .collect(joining("\n"));
  }

  private static String causeOf(IOException e) {
    return switch (e) {
      case NoSuchFileException missing -> "it does not exist";
      case AccessDeniedException denied -> "this user has no permission";
      case CharacterCodingException encoding -> "save it as UTF-8, not UTF-16 or another encoding";
      default -> String.valueOf(e.getMessage()).toLowerCase(Locale.ROOT);
    };
  }
}
