package dev.keel.lab.cluster.process.grpc;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.common.KeelException;

/**
 * Makes one call at a time with one language's client. The calls are those of {@link JavaDriver}.
 */
interface ClientDriver extends AutoCloseable {
  /** Throws a {@link KeelException} if the client did. */
  JsonNode call(Object... nameAndArguments);

  @Override
  void close();
}
