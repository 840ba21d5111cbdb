package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.Principal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;

/**
 * One connection's authentication, by SASL PLAIN (RFC 4616). The password is the access token, and
 * the user name is ignored. On a cluster without tokens a producer may skip it.
 */
final class SaslSession {
  private static final String MECHANISM = "PLAIN";
  private static final Set<ApiKeys> BEFORE_AUTHENTICATION =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

  private enum State {
    AWAITING_HANDSHAKE,
    AWAITING_REQUEST,
    /** After version 0 of the handshake, the credentials come in a frame with no header. */
    AWAITING_BARE_FRAME,
    DONE
  }

  private final Authenticator authenticator;
  private final String origin;
  private final CompletableFuture<Principal> authenticated = new CompletableFuture<>();
  private State state = State.AWAITING_HANDSHAKE;

  SaslSession(Authenticator authenticator, String origin) {
    this.authenticator = authenticator;
    this.origin = origin;
    if (!authenticator.isEnabled()) {
      authenticated.complete(authenticator.authenticate(null, origin));
    }
  }

  /** Completes on the connection's thread. */
  CompletableFuture<Principal> authenticated() {
    return authenticated;
  }

  /** Throws, and logs the refusal, if the connection has not been authenticated. */
  Principal caller() {
    return authenticated.isDone() ? authenticated.join() : authenticator.authenticate(null, origin);
  }

  /** Throws unless a request of this kind may be served now. */
  void admit(ApiKeys key) {
    if (BEFORE_AUTHENTICATION.contains(key)) {
      return;
    }
    if (caller().isRevoked()) {
      throw Principal.REVOKED.toException();
    }
    authenticator.requireNoDoubtAbout(caller());
  }

  boolean awaitsBareFrame() {
    return state == State.AWAITING_BARE_FRAME;
  }

  SaslHandshakeResponseData handshake(SaslHandshakeRequest request, KafkaExchange exchange) {
    advance(
        State.AWAITING_HANDSHAKE,
        request.version() == 0 ? State.AWAITING_BARE_FRAME : State.AWAITING_REQUEST);
    var response = new SaslHandshakeResponseData().setMechanisms(List.of(MECHANISM));
    if (!request.data().mechanism().equals(MECHANISM)) {
      exchange.markLast();
      response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
    return response;
  }

  /**
   * Clients never retry a failed authentication, but do reconnect. So this throws, to close the
   * connection, if the broker may only not have heard of the token yet.
   */
  SaslAuthenticateResponseData authenticate(
      SaslAuthenticateRequest request, KafkaExchange exchange) {
    advance(State.AWAITING_REQUEST, State.DONE);
    var response = new SaslAuthenticateResponseData();
    try {
      verify(ByteBuffer.wrap(request.data().authBytes()));
    } catch (KeelException refusal) {
      if (refusal.code() != ErrorCode.UNAUTHENTICATED) {
        throw refusal;
      }
      exchange.markLast();
      response
          .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
          .setErrorMessage(refusal.getMessage());
    }
    return response;
  }

  /** Throws if it fails, since the answer to a bare frame has no room for an error. */
  void authenticateBare(ByteBuffer frame) {
    advance(State.AWAITING_BARE_FRAME, State.DONE);
    verify(frame);
  }

  /** The message is an identity to act as, a user name and a password, parted by NULs. */
  private void verify(ByteBuffer message) {
    String[] parts = UTF_8.decode(message).toString().split("\0", -1);
    authenticated.complete(authenticator.authenticate(parts.length == 3 ? parts[2] : null, origin));
  }

  private void advance(State expected, State next) {
    if (state != expected) {
      throw new IllegalSaslStateException("Send one SaslHandshake, and then one SaslAuthenticate");
    }
    state = next;
  }
}
