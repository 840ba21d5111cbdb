package dev.keel.cli.certs;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.runtime.real.tls.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel certs}. */
@Command(
    name = "certs",
    description = {
      "Make a TLS certificate for each broker, and a CA if the directory has none.",
      "Run it again to add a broker, or to renew a certificate."
    },
    footer = "  keel certs --dir certs alpha beta gamma,10.0.0.3")
public final class CertsCommand implements Runnable {
  private static final String HOST = "(\\*\\.)?[A-Za-z0-9:][A-Za-z0-9.:-]*";

  @Parameters(
      paramLabel = "BROKER",
      arity = "1..*",
      description = "Each name or IP address by which one broker is reached, as HOST[,...].")
  List<String> brokers;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "certs",
      description = "Where the files are. Default: certs.")
  Path directory;

  @Option(
      names = "--valid-for",
      paramLabel = "TIME",
      defaultValue = "365d",
      description = "How long a broker's certificate lasts. Default: 365d.")
  Duration lifetime;

  @Mixin ResultPrinter output;

  @Override
  public void run() {
    ArgumentConverters.require(lifetime.isPositive(), "Give --valid-for a time above 0.");
    for (String broker : brokers) {
      ArgumentConverters.require(
          hostsOf(broker).stream().allMatch(CertsCommand::isHost),
          "'" + broker + "' is not a list of host names or IP addresses, without ports.");
    }
    var certificates = new CertificateDirectory(directory);
    List<Map<String, String>> issued = new ArrayList<>();
    var text = new StringBuilder();
    for (String broker : brokers) {
      TlsFiles files = certificates.issue(hostsOf(broker), lifetime);
      issued.add(
          Map.of(
              "hosts",
              broker,
              "cert",
              files.certificate().toString(),
              "key",
              files.key().toString()));
      text.append(
          "%s: --tls-cert %s --tls-key %s --tls-ca %s%n"
              .formatted(broker, files.certificate(), files.key(), files.ca()));
    }
    text.append(
        "Give clients %s. Keep %s off the brokers: it signs new brokers."
            .formatted(certificates.ca(), certificates.caKey()));
    output.print(Map.of("ca", certificates.ca().toString(), "brokers", issued), text.toString());
  }

  private static List<String> hostsOf(String broker) {
    return List.of(broker.strip().split(ArgumentConverters.LIST_SEPARATOR));
  }

  private static boolean isHost(String host) {
    return host.matches(HOST) && (!host.contains(":") || IPAddress.isValidIPv6(host));
  }
}
