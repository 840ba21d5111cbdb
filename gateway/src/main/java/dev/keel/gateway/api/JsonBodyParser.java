package dev.keel.gateway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Parses a body as JSON, strictly and in bounded memory, whatever its Content-Type says. */
final class JsonBodyParser {
  /** A tree can be many times the size of its text. This is enough for 100,000 records. */
  private static final int MAX_TOKENS = 1_000_000;

  private static final ObjectReader READER =
      new JsonMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxTokenCount(MAX_TOKENS)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  // Callers choose the names of headers, which must not pile up in a table.
                  .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                  .build())
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private JsonBodyParser() {}

  /** An empty body counts as an empty object. */
  static JsonNode parse(String subject, Bytes body) {
    try {
      requireUtf8(body);
      JsonNode tree = READER.readTree(body.array(), body.offset(), body.length());
      return tree.isMissingNode() ? READER.createObjectNode() : tree;
    } catch (StreamConstraintsException e) {
      throw KeelException.refused(
          ErrorCode.TOO_LARGE,
          subject + " has too many parts, or nests too deeply: send less at a time.");
    } catch (CharacterCodingException e) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, subject + " is not valid JSON: it must be UTF-8.");
    } catch (IOException e) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, subject + " is not valid JSON" + where(e) + ".");
    }
  }

  /** Jackson would take an overlong character for its short form, and so change a record. */
  private static void requireUtf8(Bytes body) throws IOException {
    var bytes = new ByteArrayInputStream(body.array(), body.offset(), body.length());
    new InputStreamReader(bytes, StandardCharsets.UTF_8.newDecoder())
        .transferTo(Writer.nullWriter());
  }

  private static String where(IOException error) {
    JsonLocation place = error instanceof JsonProcessingException json ? json.getLocation() : null;
    if (place == null) {
      return "";
    }
    String line = place.getLineNr() == 1 ? "" : "line " + place.getLineNr() + ", ";
    return ": look at " + line + "column " + place.getColumnNr();
  }
}
