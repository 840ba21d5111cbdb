package dev.keel.cli.admin;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ByteSize;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.ServerOption;
import dev.keel.cli.terminal.TextTable;
import dev.keel.cli.terminal.TokenFile;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.AccessToken;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel token}. */
@Command(
    name = "token",
    description = "Create, list and revoke access tokens.",
    footer = "  keel token create feeds --allow produce:topic:arrivals")
public final class TokenCommands {
  /** A token in a listing. */
  record Listed(
      long id,
      String name,
      List<String> rights,
      @Nullable Long bytesPerSecond,
      @Nullable String owner) {
    static Listed of(AccessToken token) {
      AccessPolicy policy = token.policy();
      return new Listed(
          token.id(),
          policy.name(),
          policy.rules().stream().map(AccessRule::toString).toList(),
          policy.bytesPerSecond() == AccessPolicy.NO_QUOTA ? null : policy.bytesPerSecond(),
          policy.owner());
    }
  }

  @Mixin ServerOption server;
  @Mixin ResultPrinter output;

  @Command(
      description =
          "Write a new cluster's first token, which has every right, to a new file. It asks no broker.",
      footer = "  keel token bootstrap bootstrap.token")
  void bootstrap(@Parameters(paramLabel = "FILE") Path file) {
    TokenFile.create(
        file, AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, new SecureRandom()).reveal());
    output.print(
        Map.of(),
        "Wrote "
            + file
            + ". Give it to every broker with --bootstrap-token-file, and keep it secret.");
  }

  @Command(
      description = "Create a token, and print it. It cannot be shown again.",
      footer =
          "  keel token create billing --allow 'consume:topic:port.*' --allow consume:group:billing")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--allow",
              paramLabel = "RIGHT",
              required = true,
              description = {
                "describe, produce, consume or admin; then :topic:NAME, :group:NAME or :cluster.",
                "A NAME that ends with * is a prefix. Repeat the flag for more rights."
              })
          List<AccessRule> rules,
      // Keeps one token from taking a broker's bandwidth; the gain to others was not measured. Off,
      // since no rate suits every client. Give it where tenants share a cluster (docs/security.md).
      // It has no journal entry of its own: journal/access-tokens.md is about tokens.
      @Option(
              names = "--quota",
              paramLabel = "SIZE",
              description =
                  "How much it may produce each second at each broker, and consume. Default: any amount.")
          @Nullable ByteSize quota,
      @Option(
              names = "--owner",
              paramLabel = "NAME",
              description =
                  "Share producers' names with the tokens of this owner, to replace one. Default: its own name.")
          @Nullable String owner) {
    ArgumentConverters.require(quota == null || quota.bytes() > 0, "Give --quota a size above 0.");
    long bytesPerSecond = quota == null ? AccessPolicy.NO_QUOTA : quota.bytes();
    String secret =
        ask(tokens -> tokens.create(new AccessPolicy(name, rules, bytesPerSecond, owner)));
    output.print(Map.of("token", secret), secret);
  }

  @Command(description = "List the tokens and their rights.", footer = "  keel token list")
  void list() {
    List<Listed> tokens = ask(AccessTokenAdmin::list).stream().map(Listed::of).toList();
    TextTable table = new TextTable().row("ID", "NAME", "BYTES/S", "RIGHTS");
    tokens.forEach(
        token ->
            table.row(
                token.id(),
                token.owner() == null ? token.name() : token.name() + " (" + token.owner() + ")",
                Objects.toString(token.bytesPerSecond(), "any"),
                String.join(" ", token.rights())));
    output.print(Map.of("tokens", tokens), table.toString());
  }

  @Command(
      description = "Revoke a token for good. Its open streams end within seconds.",
      footer = "  keel token revoke billing")
  void revoke(@Parameters(paramLabel = "NAME") String name) {
    ask(tokens -> tokens.revoke(name));
    output.print(Map.of(), "Revoked token " + name + ".");
  }

  private <T> T ask(Function<AccessTokenAdmin, CompletableFuture<T>> question) {
    try (InternalClient client = server.connect()) {
      return question.apply(client.accessTokens()).join();
    }
  }
}
