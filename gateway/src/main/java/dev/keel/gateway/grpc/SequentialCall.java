package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Principal;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A call that works on one response at a time, and begins the next only once the caller has read
 * the last. A unary call has one, a server stream answers its request again and again, and a
 * bidirectional stream answers each request once.
 */
final class SequentialCall<Q extends Message, R extends Message> extends ServedCall<R> {
  /** About how much a request grows when it is parsed, and its cursor decoded. */
  private static final int HEAP_BYTES_PER_BYTE = 8;

  private final MethodDescriptor.MethodType type;
  private final String method;
  private final Parser<Q> parser;
  private final RpcAccess<Q> access;
  private final Responder<Q, R> responder;
  private final boolean changesState;

  /** For the longest request so far, since a responder may keep a cursor until the call ends. */
  private final MemoryBudget.Share kept;

  private int longestRequestBytes;
  private @Nullable Q request;
  private boolean busy;
  private boolean charged;

  SequentialCall(
      ServerCall<RawRequest, R> call,
      Principal caller,
      CallResources resources,
      Parser<Q> parser,
      RpcAccess<Q> access,
      Responder<Q, R> responder,
      boolean changesState) {
    super(call, caller, resources);
    this.method = call.getMethodDescriptor().getFullMethodName();
    this.access = access;
    this.type = call.getMethodDescriptor().getType();
    this.parser = parser;
    this.responder = responder;
    this.changesState = changesState;
    this.kept = resources.requests().share();
  }

  @Override
  void receive(RawRequest raw) {
    try {
      byte[] bytes = raw.bytes();
      Q parsed = RequestParser.parse(bytes, parser);
      access.authorize(caller, method, parsed);
      longestRequestBytes = Math.max(longestRequestBytes, bytes.length);
      if (!kept.resize((long) HEAP_BYTES_PER_BYTE * longestRequestBytes)) {
        throw MemoryBudget.EXHAUSTED.toException();
      }
      request = parsed;
    } catch (KeelException refusal) {
      fail(Failure.of(refusal));
    }
    proceed();
  }

  @Override
  void proceed() {
    // A change that has begun cannot be refused any more, so its caller gets the answer.
    if (isOpen() && caller.isRevoked() && !(busy && changesState)) {
      fail(Principal.REVOKED);
    }
    if (busy || !isReady()) {
      return;
    }
    if (request != null) {
      respond(request, awaitsItsTurn(responder.quota()));
    } else if (!hasNoMoreRequests()) {
      requestNext();
    } else if (type.clientSendsOneMessage()) {
      fail(GrpcErrors.NO_REQUEST);
    } else {
      succeed();
    }
  }

  @Override
  void ended() {
    responder.close();
    releaseIfOver();
  }

  private void respond(Q current, boolean throttled) {
    try {
      CompletableFuture<R> response =
          throttled ? responder.whileThrottled(current) : responder.respond(current);
      if (response != null) {
        busy = true;
        charged = !throttled;
        request = type.clientSendsOneMessage() ? request : null;
        resources.whenDone(response, this::responded);
      }
    } catch (RuntimeException refusal) {
      busy = false;
      fail(GrpcErrors.failureOf(refusal));
    }
  }

  private void responded(R response, @Nullable Throwable thrown) {
    busy = false;
    if (!isOpen()) {
      releaseIfOver();
      return;
    }
    if (thrown != null) {
      Failure failure = GrpcErrors.failureOf(thrown);
      fail(changesState ? failure : failure.withOutcome(Outcome.REFUSED));
    } else if (!changesState && !reserve(response)) {
      fail(MemoryBudget.EXHAUSTED); // Only a read can still be refused, or be very large.
    } else {
      responder.quota().charge(charged ? response.getSerializedSize() : 0, System.nanoTime());
      send(response);
      if (type.serverSendsOneMessage()) {
        succeed();
      }
      proceed();
    }
  }

  /** A request's work outlives a call that is cancelled. */
  private void releaseIfOver() {
    if (!busy) {
      kept.release();
    }
  }
}
