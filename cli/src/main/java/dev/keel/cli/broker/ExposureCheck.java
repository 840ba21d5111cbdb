package dev.keel.cli.broker;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.protocol.cluster.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Keeps a broker that lacks TLS or access tokens on loopback, unless its operator insists. */
final class ExposureCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ExposureCheck.class);

  // Without the fallback, the flag would turn off what KEEL_INSECURE has turned on.
  // Saves setting up certificates and tokens, and the sixth of the events for each core that TLS
  // costs (journal/tls.md). Off, since whoever reaches the port could then read and change every
  // record. Turn it on only on a network where everyone is trusted.
  @Option(
      names = "--insecure",
      fallbackValue = "true",
      description = "Listen beyond loopback even without TLS or access tokens.")
  boolean insecure;

  void check(List<Address> listeners, boolean tls, boolean tokens) {
    Optional<Address> exposed = listeners.stream().filter(ExposureCheck::isExposed).findFirst();
    if (exposed.isEmpty() || (tls && tokens)) {
      return;
    }
    String lacking = tls ? "access tokens" : tokens ? "TLS" : "TLS or access tokens";
    String flags =
        tls
            ? "--bootstrap-token-file"
            : tokens ? "--tls-cert" : "--tls-cert and --bootstrap-token-file";
    ArgumentConverters.require(
        insecure,
        "Other machines could reach %s without %s: give %s, or else --insecure."
            .formatted(exposed.get(), lacking, flags));
    LOG.warn(
        "This broker listens at {} without {}, so whoever reaches it can read and change its data.",
        exposed.get(),
        lacking);
  }

  /** A name that does not resolve is reported by the attempt to listen there. */
  private static boolean isExposed(Address listener) {
    InetAddress address = new InetSocketAddress(listener.host(), listener.port()).getAddress();
    return address != null && !address.isLoopbackAddress();
  }
}
