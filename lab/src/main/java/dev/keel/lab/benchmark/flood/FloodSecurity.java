package dev.keel.lab.benchmark.flood;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;

/** The certificates of a flood with TLS, and one party's access token. */
record FloodSecurity(LabTls tls, String token) {

  /** The operator's, whose token is written to {@code tokenFile} for the brokers. */
  static FloodSecurity bootstrap(Path certificates, Path tokenFile) throws IOException {
    String token = AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom()).reveal();
    Files.writeString(tokenFile, token);
    return new FloodSecurity(new LabTls(certificates), token);
  }

  InternalClient connect(List<String> brokers) {
    return InternalClient.connect(
        String.join(",", brokers), ClientOptions.DEFAULT.withAccessToken(token), tls.trust());
  }

  /** Another party's, with a new token. */
  FloodSecurity grant(List<String> brokers, String name, String... rights) {
    List<AccessRule> rules = Stream.of(rights).map(AccessRule::parse).toList();
    try (InternalClient operator = connect(brokers)) {
      return new FloodSecurity(
          tls, operator.accessTokens().create(name, rules, AccessPolicy.NO_QUOTA).join());
    }
  }
}
