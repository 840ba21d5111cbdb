package dev.keel.lab.benchmark.resize;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.wire.VnodeStatus;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Measures each broker's share of the work. Its arrays are in the order of the addresses. */
record BrokerShares(ClusterAdmin admin, HttpClient http, List<String> addresses) {
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(10);

  static double largestOverMean(double[] shares) {
    return overMean(Arrays.stream(shares).max().orElseThrow(), shares);
  }

  static double overMean(double share, double[] shares) {
    return share / Arrays.stream(shares).average().orElseThrow();
  }

  double[] groups() {
    return sumByLeader(VnodeStatus::groups);
  }

  double[] leaderships() {
    return sumByLeader(vnode -> 1);
  }

  /** The records that each appends as a writer or delivers, during the next {@code window}. */
  double[] traffic(Duration window) throws IOException, InterruptedException {
    double[] records = new double[addresses.size()];
    for (int broker = 0; broker < records.length; broker++) {
      records[broker] = -recordsSoFar(broker);
    }
    Thread.sleep(window);
    for (int broker = 0; broker < records.length; broker++) {
      records[broker] += recordsSoFar(broker);
    }
    return records;
  }

  /** A broker that is not listening yet has handled none. */
  double recordsSoFar(int broker) throws IOException, InterruptedException {
    Address address = Address.parse(addresses.get(broker));
    URI metrics =
        URI.create("http://" + new Address(address.host(), address.port() + 1) + "/metrics");
    try {
      return http.send(
              HttpRequest.newBuilder(metrics).timeout(SCRAPE_TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString())
          .body()
          .lines()
          .filter(line -> line.matches("keel_(produced|delivered)_records_total .*"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
          .sum();
    } catch (ConnectException notListening) {
      return 0;
    }
  }

  private double[] sumByLeader(ToIntFunction<VnodeStatus> figure) {
    ClusterStatus status = admin.clusterStatus().join();
    double[] sums = new double[addresses.size()];
    for (VnodeStatus vnode : status.vnodes()) {
      status
          .view()
          .addressOf(vnode.leader().leader())
          .ifPresent(
              address -> sums[addresses.indexOf(address.toString())] += figure.applyAsInt(vnode));
    }
    return sums;
  }
}
