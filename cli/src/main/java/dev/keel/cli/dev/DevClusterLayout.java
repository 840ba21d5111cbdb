package dev.keel.cli.dev;

import static java.util.stream.Collectors.joining;

import dev.keel.cli.terminal.Setting;
import dev.keel.cli.terminal.TokenFile;
import dev.keel.client.ClientOptions;
import dev.keel.protocol.cluster.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where each broker of a dev cluster lives, and how it is started. */
record DevClusterLayout(Path launcher, Path directory, int firstPort, int brokers) {
  /** The ports of the brokers' further listeners lie this far above their first two. */
  static final int NEXT_HUNDRED = 100;

  private static final String LOOPBACK = "127.0.0.1";

  String id(int broker) {
    return "broker-" + broker;
  }

  Address address(int broker) {
    return new Address(LOOPBACK, firstPort + 2 * broker);
  }

  Address http(int broker) {
    return new Address(LOOPBACK, firstPort + 2 * broker + 1);
  }

  Address grpc(int broker) {
    return new Address(LOOPBACK, address(broker).port() + NEXT_HUNDRED);
  }

  Address kafka(int broker) {
    return new Address(LOOPBACK, http(broker).port() + NEXT_HUNDRED);
  }

  Path data(int broker) {
    return directory.resolve(id(broker));
  }

  Path log(int broker) {
    return directory.resolve(id(broker) + ".log");
  }

  String servers() {
    return all(this::address);
  }

  private String all(IntFunction<Address> address) {
    return IntStream.range(0, brokers)
        .mapToObj(i -> address.apply(i).toString())
        .collect(joining(","));
  }

  /** It gives every flag, so that none can come from the environment. */
  List<String> command(int broker) {
    return Stream.of(
            List.of(launcher, "broker"),
            List.of("--id", id(broker)),
            List.of("--data", data(broker)),
            List.of("--listen", address(broker)),
            List.of("--advertise", address(broker)),
            List.of("--http", http(broker)),
            List.of("--grpc", grpc(broker)),
            List.of("--kafka", kafka(broker)),
            List.of("--kafka-advertise", kafka(broker)),
            List.of("--kafka-seeds", all(this::kafka)),
            List.of("--seeds", servers()))
        .flatMap(List::stream)
        .map(String::valueOf)
        .toList();
  }

  /** The brokers inherit this process's environment, which may have them require access tokens. */
  ClientOptions clientOptions() {
    return Setting.ofVariable("KEEL_BOOTSTRAP_TOKEN_FILE", System.getenv())
        .map(file -> ClientOptions.DEFAULT.withAccessToken(TokenFile.firstIn(file).reveal()))
        .orElse(ClientOptions.DEFAULT);
  }
}
