package dev.keel.gateway.console;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.NoSuchRoute;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RawBody;
import dev.keel.gateway.http.Redirect;
import dev.keel.gateway.http.RouteAccess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The routes of the console's static files. */
public final class ConsoleFiles {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  /** Each file is read from the jar once. Names that are not found are not kept. */
  private final Map<String, RawBody> loaded = new HashMap<>();

  private ConsoleFiles() {}

  /** They must all be served on one thread. */
  public static List<HttpRoute> routes() {
    ConsoleFiles files = new ConsoleFiles();
    return List.of(
        new HttpRoute(
            "GET", "/console", RouteAccess.PUBLIC, request -> answer(new Redirect("console/"))),
        new HttpRoute(
            "GET",
            "/console/{file}",
            RouteAccess.PUBLIC,
            request -> answer(files.find(request.name("file")))));
  }

  private static PendingResponse answer(Object response) {
    return PendingResponse.reading(CompletableFuture.completedFuture(response));
  }

  private RawBody find(String name) {
    return loaded.computeIfAbsent(name.isEmpty() ? "index.html" : name, ConsoleFiles::load);
  }

  private static RawBody load(String name) {
    Matcher fileName = FILE_NAME.matcher(name);
    try (InputStream file =
        fileName.matches() ? ConsoleFiles.class.getResourceAsStream(name) : null) {
      if (file == null) {
        throw new NoSuchRoute(List.of());
      }
      return new RawBody(
          requireNonNull(CONTENT_TYPES.get(fileName.group(1))), Bytes.wrap(file.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
