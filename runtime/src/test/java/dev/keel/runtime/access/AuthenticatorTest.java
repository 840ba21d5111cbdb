package dev.keel.runtime.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;

/** HTTP, gRPC and Kafka's listener all authenticate by a token's text. */
class AuthenticatorTest {

  @Test
  void aBrokerInDoubtAcceptsOnlyTheBootstrapToken() {
    AccessSecret bootstrap = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom());
    AccessSecret issued = AccessSecret.generate(1, new SecureRandom());
    var policy =
        new AccessPolicy(
            "viewer", List.of(AccessRule.parse("describe:cluster")), AccessPolicy.NO_QUOTA);
    var authenticator = new Authenticator(bootstrap);
    authenticator.update(
        new AccessList(1, Bytes.EMPTY, List.of(new AccessToken(1, issued.hash(), policy))));
    authenticator.authenticate(issued.reveal(), "HTTP");

    authenticator.doubtTokensWhen(() -> Authenticator.IN_MINORITY);

    authenticator.authenticate(bootstrap.reveal(), "HTTP");
    assertThatThrownBy(() -> authenticator.authenticate(issued.reveal(), "HTTP"))
        .hasMessageContaining("missed a revocation");
  }
}
