package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.result.Failure;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import org.jspecify.annotations.Nullable;

/**
 * A call that works on one response at a time, and begins the next only once the caller has read
 * the last. A unary call has one, a server stream answers its request again and again, and a
 * bidirectional stream answers each request once.
 */
final class SequentialCall<Q extends Message, R extends Message> extends ServedCall<R> {
  private final MethodDescriptor.MethodType type;
  private final Parser<Q> parser;
  private final Responder<Q, R> responder;
  private final boolean changesState;
  private @Nullable Q request;
  private boolean busy;

  SequentialCall(
      ServerCall<byte[], R> call,
      CallResources resources,
      Parser<Q> parser,
      Responder<Q, R> responder,
      boolean changesState) {
    super(call, resources);
    this.type = call.getMethodDescriptor().getType();
    this.parser = parser;
    this.responder = responder;
    this.changesState = changesState;
  }

  @Override
  void receive(byte[] bytes) {
    try {
      request = RequestParser.parse(bytes, parser);
    } catch (KeelException refusal) {
      fail(Failure.of(refusal));
    }
    proceed();
  }

  @Override
  void proceed() {
    if (busy || !isReady()) {
      return;
    }
    if (request != null) {
      respond(request);
    } else if (!hasNoMoreRequests()) {
      requestNext();
    } else if (type.clientSendsOneMessage()) {
      fail(Failure.refused(ErrorCode.BAD_REQUEST, "The call has no request."));
    } else {
      succeed();
    }
  }

  @Override
  void ended() {
    responder.close();
  }

  private void respond(Q current) {
    busy = true;
    if (!type.clientSendsOneMessage()) {
      request = null;
    }
    try {
      resources.whenDone(responder.respond(current), this::responded);
    } catch (RuntimeException refusal) {
      fail(GrpcErrors.failureOf(refusal));
    }
  }

  private void responded(R response, @Nullable Throwable thrown) {
    busy = false;
    if (!isOpen()) {
      return;
    }
    if (thrown != null) {
      Failure failure = GrpcErrors.failureOf(thrown);
      fail(changesState ? failure : failure.withOutcome(Outcome.REFUSED));
    } else if (!changesState && !reserve(response)) {
      fail(MemoryBudget.EXHAUSTED); // Only a read can still be refused, or be very large.
    } else {
      send(response);
      if (type.serverSendsOneMessage()) {
        succeed();
      }
      proceed();
    }
  }
}
