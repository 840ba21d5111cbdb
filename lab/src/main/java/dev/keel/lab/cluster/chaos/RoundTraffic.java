package dev.keel.lab.cluster.chaos;

import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.chaos.http.HttpMemberCalls;
import dev.keel.lab.cluster.chaos.http.HttpPublisher;
import dev.keel.lab.cluster.chaos.http.RoundRobinHttpClient;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.RecordContents;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.Address;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The traffic of a round: about a thousand records a second, and half a megabyte. */
final class RoundTraffic {
  private static final RecordContents CONTENTS = new RecordContents(48, 1_000_000, 500);
  private static final Duration BURST_GAP = Duration.ofMillis(20);
  private static final Duration ADMIN_GAP = Duration.ofMillis(400);
  private static final int POLLS_IN_A_STAY = 400;
  private static final Duration PATIENT = Duration.ofSeconds(20);

  /** So short that any fault leaves records in doubt. */
  private static final Duration HASTY = Duration.ofMillis(50);

  private RoundTraffic() {}

  /** The names of its topics and groups all end in {@code tag}. */
  static TrafficMix mix(String tag) {
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    topics.put("arrivals-" + tag, TopicSettings.DEFAULT.withSegments(256 << 10, 5_000));
    topics.put("berths-" + tag, TopicSettings.DEFAULT.withMinRanges(4));
    topics.put("tides-" + tag, TopicSettings.DEFAULT.withRetention(8_000, TopicSettings.UNLIMITED));
    return new TrafficMix(
        topics,
        CONTENTS,
        List.of("billing-" + tag, "customs-" + tag),
        BURST_GAP,
        ADMIN_GAP,
        POLLS_IN_A_STAY,
        true);
  }

  /**
   * The client process whose HTTP requests all go to one broker, and which is therefore on its
   * side.
   */
  static String callersOf(int broker) {
    return "callers-" + broker;
  }

  /** Each of the two groups has a member in every zone, and one that calls over HTTP. */
  static void begin(RoundClients clients, List<Address> brokers) {
    for (ClientZone clientZone : ClientZone.values()) {
      int group = clientZone.index() % 2;
      clients.startClients(
          clientZone.hostName(),
          clientZone,
          new ClientRole.Feeding(PATIENT),
          new ClientRole.Feeding(HASTY),
          new ClientRole.Billing(group),
          new ClientRole.BillingByToken(1 - group),
          new ClientRole.Browsing());
    }
    for (int broker = 0; broker < brokers.size(); broker++) {
      RoundRobinHttpClient one = clients.callerOf(List.of(brokers.get(broker)));
      clients.startClients(
          callersOf(broker),
          ClientZone.OPEN,
          new ClientRole.Posting(new HttpPublisher(one), false));
    }
    RoundRobinHttpClient any = clients.callerOf(brokers);
    clients.startClients(
        "callers",
        ClientZone.OPEN,
        new ClientRole.Posting(new HttpPublisher(any), true),
        new ClientRole.Posting(new HttpPublisher(any), true),
        new ClientRole.BillingThrough(0, new HttpMemberCalls(any)),
        new ClientRole.BillingThrough(1, new HttpMemberCalls(any)));
    clients.startOperator();
  }
}
