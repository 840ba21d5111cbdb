package dev.keel.client;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/** The spellings of a time that can mean only one instant. */
final class TimeSpellings {
  private static final int MAX_LENGTH = 100;

  /**
   * The years 2001 to 2286. Seconds, microseconds and dates like 202701041500 have other lengths.
   */
  private static final String MILLIS = "0|[1-9]\\d{12}";

  private static final List<DateTimeFormatter> FORMATS =
      List.of(
          DateTimeFormatter.ISO_INSTANT,
          DateTimeFormatter.ISO_ZONED_DATE_TIME,
          DateTimeFormatter.RFC_1123_DATE_TIME.withResolverStyle(ResolverStyle.STRICT),
          // A form in a URL's query spells a space as a plus.
          withOffset(pattern("uuuu-MM-dd['T'][ ][+]").append(DateTimeFormatter.ISO_LOCAL_TIME)),
          withOffset(pattern("uuuuMMdd'T'HHmm[ss]")),
          strict(pattern("EEE MMM d HH:mm:ss 'UTC' uuuu")).withZone(ZoneOffset.UTC));

  private TimeSpellings() {}

  /** Milliseconds since 1970, or empty if the text is no such spelling. */
  static OptionalLong parse(String text) {
    if (text.length() > MAX_LENGTH) {
      return OptionalLong.empty();
    }
    if (text.matches(MILLIS)) {
      return OptionalLong.of(Long.parseLong(text));
    }
    String plain =
        text.replaceAll("\\s+", " ")
            .replaceFirst("(?<=:\\d\\d),(?=\\d)", ".")
            .replaceFirst("(?i)^(\\d{4}-.*?) ?(\\+0000 )?(UTC|GMT)$", "$1Z");
    for (DateTimeFormatter format : FORMATS) {
      try {
        return OptionalLong.of(format.parse(plain, Instant::from).toEpochMilli());
      } catch (DateTimeException | ArithmeticException otherSpelling) {
        // The next format may fit.
      }
    }
    return OptionalLong.empty();
  }

  private static DateTimeFormatterBuilder pattern(String pattern) {
    return new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern);
  }

  private static DateTimeFormatter withOffset(DateTimeFormatterBuilder local) {
    return strict(local.appendPattern("[ ][XXX][X]"));
  }

  private static DateTimeFormatter strict(DateTimeFormatterBuilder format) {
    return format.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }
}
