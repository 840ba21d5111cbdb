package dev.keel.cli.terminal;

import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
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

  private static final String DEV_CLUSTER =
      "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(DEV_PORT, DEV_PORT + 2, DEV_PORT + 4);

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = FLAG, paramLabel = "ADDRS", description = HELP, scope = ScopeType.INHERIT)
  @Nullable String server;

  public InternalClient connect() {
    try {
      return InternalClient.connect(addresses());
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

  private String addresses() {
    String before = spec.root().findOption(FLAG).getValue();
    String inherited = System.getenv().getOrDefault("KEEL_SERVER", "");
    return Stream.of(server, before)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(inherited.isBlank() ? DEV_CLUSTER : inherited);
  }
}
