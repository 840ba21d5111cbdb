package dev.keel.cli.terminal;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    ClientOptions options =
        given(tlsCa, CA_FLAG, "KEEL_TLS_CA")
            .map(file -> ClientOptions.DEFAULT.withTlsCaPem(read(file)))
            .orElse(ClientOptions.DEFAULT);
    try {
      return InternalClient.connect(
          given(server, FLAG, "KEEL_SERVER").orElse(DEV_CLUSTER),
          accessToken().map(options::withAccessToken).orElse(options));
    } catch (IllegalArgumentException e) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  /** Connects for the sake of one answer. */
  public <T> T ask(Function<ClusterAdmin, CompletableFuture<T>> question) {
    try (InternalClient client = connect()) {
      return question.apply(client.clusterAdmin()).join();
    }
  }

  private Optional<String> accessToken() {
    return given(tokenFile, TOKEN_FLAG, "KEEL_TOKEN_FILE")
        .map(file -> TokenFile.read(Path.of(file)).getFirst().reveal())
        .or(() -> Optional.ofNullable(System.getenv("KEEL_TOKEN")).filter(text -> !text.isBlank()));
  }

  private static String read(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (IOException e) {
      throw new CommandException("The file " + file + " cannot be read.");
    }
  }

  /** A flag's value after the command's name, or before it, or in the environment. */
  private Optional<String> given(@Nullable String value, String flag, String variable) {
    String before = spec.root().findOption(flag).getValue();
    return Optional.ofNullable(value != null ? value : before)
        .or(() -> Optional.ofNullable(System.getenv(variable)).filter(text -> !text.isBlank()));
  }
}
