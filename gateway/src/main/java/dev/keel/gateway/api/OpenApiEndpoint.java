package dev.keel.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RawBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Serves the OpenAPI description, which {@code OpenApiIT} keeps in step with the routes. */
final class OpenApiEndpoint {
  private final RawBody description;

  OpenApiEndpoint() {
    try (InputStream yaml = requireNonNull(getClass().getResourceAsStream("openapi.yaml"))) {
      description = new RawBody("application/yaml", Bytes.wrap(yaml.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  PendingResponse describe() {
    return PendingResponse.reading(CompletableFuture.completedFuture(description));
  }
}
