package dev.keel.lab.benchmark.flood;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.wire.Frame;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A broker's listeners, and the bytes that each protocol expects. */
enum FloodedListener {
  KEEL(0, 12_000),
  HTTP(1, 2_600),
  GRPC(2, 1_300),
  KAFKA(3, 1_300);

  private static final String KEEL_PREAMBLE = "KEEL\3\2";

  /** More than the listener takes when a process may open 20,000 files. */
  final int heldConnections;

  private final int portOffset;

  FloodedListener(int portOffset, int heldConnections) {
    this.portOffset = portOffset;
    this.heldConnections = heldConnections;
  }

  int port(int brokerPort) {
    return brokerPort + portOffset;
  }

  /** A valid first message. Only Keel's protocol and HTTP have room for a token in it. */
  byte[] greeting(@Nullable String token) {
    return bytes(
        switch (this) {
          case KEEL ->
              KEEL_PREAMBLE
                  + framed(
                      new Frame.Hello(
                          null,
                          null,
                          VersionRange.PROTOCOL,
                          token == null ? null : AccessSecret.parse(token)));
          case HTTP -> "GET /health/live HTTP/1.1\r\n" + headers(token) + "\r\n";
          case GRPC -> "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
          case KAFKA -> length(10) + "\0\22\0\0\0\0\0\1\0\0"; // ApiVersions
        });
  }

  /** The start of a message of that size. HTTP/2 can announce no frame of over 16 MiB. */
  byte[] announcement(int bytes, @Nullable String token) {
    return bytes(
        switch (this) {
          case KEEL, KAFKA -> length(bytes);
          case HTTP ->
              "POST /v1/topics/flood/records HTTP/1.1\r\n"
                  + headers(token)
                  + "Content-Length: "
                  + bytes
                  + "\r\n\r\n";
          case GRPC -> length(Math.min(bytes, (1 << 24) - 1)).substring(1) + "\0\0\0\0\0\1";
        });
  }

  private static String headers(@Nullable String token) {
    return "Host: localhost\r\n" + (token == null ? "" : "Authorization: Bearer " + token + "\r\n");
  }

  private static String framed(Frame frame) {
    byte[] encoded = Frame.CODEC.encode(frame).toArray();
    return length(encoded.length) + new String(encoded, ISO_8859_1);
  }

  private static String length(int bytes) {
    return new String(ByteBuffer.allocate(Integer.BYTES).putInt(bytes).array(), ISO_8859_1);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
