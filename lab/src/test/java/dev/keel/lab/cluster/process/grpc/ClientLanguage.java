package dev.keel.lab.cluster.process.grpc;

import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.util.Locale;

/** The languages that have a client. */
enum ClientLanguage {
  JAVA,
  PYTHON,
  NODE;

  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  ClientDriver connect(DevClusterFixture cluster) {
    return switch (this) {
      case JAVA -> new JavaDriver(cluster.servers());
      case PYTHON -> new ProcessDriver(ClientRuntime.PYTHON, cluster.grpcServers());
      case NODE -> new ProcessDriver(ClientRuntime.NODE, cluster.grpcServers());
    };
  }
}
