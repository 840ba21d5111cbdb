package dev.keel.runtime.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.result.Result;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** HTTP, gRPC and Kafka's listener all authenticate by a token's text. */
class AuthenticatorTest {
  private final AccessSecret bootstrap =
      AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom());
  private final AccessSecret issued = AccessSecret.generate(1, new SecureRandom());
  private final Authenticator authenticator = new Authenticator(bootstrap);

  AuthenticatorTest() {
    authenticator.update(listOf(issued));
  }

  @Test
  void aBrokerInDoubtAcceptsOnlyTheBootstrapToken() {
    authenticator.authenticate(issued.reveal(), "HTTP");

    authenticator.doubtTokensWhen(() -> Authenticator.IN_MINORITY);

    authenticator.authenticate(bootstrap.reveal(), "HTTP");
    assertThatThrownBy(() -> authenticator.authenticate(issued.reveal(), "HTTP"))
        .hasMessageContaining("missed a revocation");
  }

  /** The gateway would pass a refusal on, as if it were about its caller's token. */
  @Test
  void aGatewayWithAnotherBootstrapTokenIsToldToTryAgain() {
    var other = new Authenticator(AccessSecret.generate(0, new SecureRandom()));

    assertThat(other.accepts(other.gatewaySecret().orElseThrow())).isTrue();
    assertThat(authenticator.identify(other.gatewaySecret().orElseThrow(), "Keel"))
        .isEqualTo(Result.failed(Authenticator.OTHER_GATEWAY));
  }

  @Test
  void aSuspendedTokenLosesItsSessionsAndMayComeBack() {
    Principal caller = authenticator.authenticate(issued.reveal(), "HTTP");

    authenticator.suspend(BitSet.valueOf(new long[] {1 << issued.id()}));
    assertThat(authenticator.doubtAbout(caller)).isEqualTo(Authenticator.SUSPENDED);
    assertThat(authenticator.accepts(issued)).isFalse();
    authenticator.endSuspendedSessions();
    authenticator.suspend(new BitSet());

    assertThat(caller.isRevoked()).isTrue();
    assertThat(authenticator.authenticate(issued.reveal(), "HTTP").isRevoked()).isFalse();
  }

  @Test
  void aSessionOutlivesAQuarantineUnlessItsIdIsAnotherTokens() {
    Principal caller = authenticator.authenticate(issued.reveal(), "HTTP");

    authenticator.update(AccessList.EMPTY);
    assertThat(authenticator.accepts(issued)).isFalse();
    authenticator.update(listOf(issued));
    assertThat(caller.isRevoked()).isFalse();

    authenticator.update(listOf(AccessSecret.generate(1, new SecureRandom())));
    assertThat(caller.isRevoked()).isTrue();
  }

  private static AccessList listOf(AccessSecret secret) {
    var policy =
        new AccessPolicy(
            "viewer", List.of(AccessRule.parse("describe:cluster")), AccessPolicy.NO_QUOTA);
    return new AccessList(1, Bytes.EMPTY, List.of(new AccessToken(1, secret.hash(), policy)));
  }
}
