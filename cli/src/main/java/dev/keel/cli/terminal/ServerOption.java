package dev.keel.cli.terminal;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.real.text.SavedText;
import dev.keel.runtime.real.tls.TlsContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The brokers that a command talks to. The flag may also stand before the command's name. */
public final class ServerOption {
  public static final int DEV_PORT = 7400;
  public static final String FLAG = "--server";
  public static final String HELP =
      "Any brokers, as HOST:PORT[,...]. Default: KEEL_SERVER, or else the dev cluster.";

  public static final String CA_FLAG = "--tls-ca";
  public static final String CA_HELP =
      "Use TLS, and trust the CA in this PEM file. Default: KEEL_TLS_CA, or else no TLS.";

  public static final String TOKEN_FLAG = "--token-file";
  public static final String TOKEN_HELP =
      "A file with an access token. Default: KEEL_TOKEN_FILE, or the token in KEEL_TOKEN.";

  private static final String DEV_CLUSTER =
      "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(DEV_PORT, DEV_PORT + 2, DEV_PORT + 4);

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = FLAG, paramLabel = "ADDRS", description = HELP, scope = ScopeType.INHERIT)
  @Nullable String server;

  @Option(names = CA_FLAG, paramLabel = "FILE", description = CA_HELP, scope = ScopeType.INHERIT)
  @Nullable String tlsCa;

  @Option(
      names = TOKEN_FLAG,
      paramLabel = "FILE",
      description = TOKEN_HELP,
      scope = ScopeType.INHERIT)
  @Nullable String tokenFile;

  public InternalClient connect() {
    TlsContext tls =
        given(tlsCa, CA_FLAG, "KEEL_TLS_CA")
            .map(ca -> ca.read(file -> TlsContext.trusting(SavedText.read(TypedPath.parse(file)))))
            .orElse(null);
    Optional<Setting> servers = given(server, FLAG, "KEEL_SERVER");
    servers.ifPresent(setting -> setting.read(Address::parseAll));
    return InternalClient.connect(
        servers.map(Setting::value).orElse(DEV_CLUSTER),
        accessToken()
            .map(secret -> ClientOptions.DEFAULT.withAccessToken(secret.reveal()))
            .orElse(ClientOptions.DEFAULT),
        tls);
  }

  /** Connects for the sake of one answer. */
  public <T> T ask(Function<ClusterAdmin, CompletableFuture<T>> question) {
    try (InternalClient client = connect()) {
      return question.apply(client.clusterAdmin()).join();
    }
  }

  private Optional<AccessSecret> accessToken() {
    return given(tokenFile, TOKEN_FLAG, "KEEL_TOKEN_FILE")
        .map(TokenFile::firstIn)
        .or(
            () ->
                Setting.ofVariable("KEEL_TOKEN", System.getenv())
                    .map(token -> token.read(AccessSecret::parse)));
  }

  /** A flag's value after the command's name, or before it, or in the environment. */
  private Optional<Setting> given(@Nullable String value, String flag, String variable) {
    String before = spec.root().findOption(flag).getValue();
    return Optional.ofNullable(value != null ? value : before)
        .map(typed -> new Setting(typed, typed, flag))
        .or(() -> Setting.ofVariable(variable, System.getenv()));
  }
}
