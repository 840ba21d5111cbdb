package dev.keel.gateway.api;

import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads records to publish from their JSON form. */
public final class NewRecordJson {
  private static final String[] FIELDS = {
    "key", "keyBase64", "value", "valueBase64", "headers", "headerList", "tombstone", "eventTime"
  };

  /** A record that was read also has these three, which its copy gets anew. */
  private static final String[] FIELDS_AS_READ =
      Stream.concat(Stream.of(FIELDS), Stream.of("topic", "id", "timestamp"))
          .toArray(String[]::new);

  private NewRecordJson() {}

  /**
   * Reads a line such as {@code keel consume --json} prints.
   *
   * @throws KeelException that names the field at fault
   */
  public static NewRecord ofLine(Bytes line) {
    return of(RequestFields.ofJson("The line", line, FIELDS_AS_READ));
  }

  static List<NewRecord> allIn(RequestFields body) {
    return body.objects("records", FIELDS).stream().map(NewRecordJson::of).toList();
  }

  private static NewRecord of(RequestFields record) {
    boolean tombstone = record.flag("tombstone");
    return new NewRecord(
        record.bytes("key"),
        valueOf(record, tombstone),
        headersOf(record),
        tombstone,
        record.millis("eventTime"));
  }

  private static Bytes valueOf(RequestFields record, boolean tombstone) {
    if (!record.hasBytes("value")) {
      if (!tombstone) {
        throw record.bad("value", "or 'valueBase64' must be given, unless 'tombstone' is true");
      }
      return Bytes.EMPTY;
    }
    Bytes value = record.bytes("value");
    if (tombstone && value.length() > 0) {
      throw record.bad("tombstone", "says that there is no value: leave out one of the two");
    }
    return value;
  }

  private static List<Header> headersOf(RequestFields record) {
    Map<String, String> texts = record.textsByName("headers");
    List<Header> headers =
        record.objectsIfAny("headerList", "name", "value", "valueBase64").stream()
            .map(NewRecordJson::headerOf)
            .toList();
    return PublishRequest.headersOf(texts, headers, record::placeOf);
  }

  private static Header headerOf(RequestFields header) {
    return new Header(
        header.text("name").orElseThrow(() -> header.missing("name")),
        header.hasBytes("value") ? header.bytes("value") : null);
  }
}
