package dev.keel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.protocol.cluster.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** An HTTP client on a bare socket, which can send what no HTTP library would. */
public final class RawHttpClient implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  /** An answer, with its headers' names in lower case. */
  public record Answer(int status, Map<String, String> headers, JsonNode body) {
    /** Such as {@code 400 BAD_REQUEST refused}. */
    public String problem() {
      return status + " " + body.path("code").asText() + " " + body.path("outcome").asText();
    }
  }

  private final Socket socket;
  private final InputStream input;

  public RawHttpClient(Address address) throws IOException {
    socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(60_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** It is below the ephemeral ports, which another test's connection may take at any moment. */
  public static Address freeAddress() {
    try (ServerSocket probe =
        new ServerSocket(ThreadLocalRandom.current().nextInt(10_000, 23_000))) {
      return new Address("127.0.0.1", probe.getLocalPort());
    } catch (BindException inUse) {
      return freeAddress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The text of a request, whose {@code call} is a method and a path. */
  public static String request(String call, String body) {
    return call
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
        + body.getBytes(UTF_8).length
        + "\r\n\r\n"
        + body;
  }

  public Answer ask(String call, String body) throws IOException {
    return send(request(call, body)).answer();
  }

  public RawHttpClient send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return this;
  }

  public Answer answer() throws IOException {
    int status = Integer.parseInt(line().substring(9, 12));
    Map<String, String> headers = new HashMap<>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    byte[] body = input.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
    return new Answer(status, headers, JSON.readTree(body));
  }

  /** Waits for whatever comes next, and says whether that is the end. */
  public boolean isHungUpOn() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
