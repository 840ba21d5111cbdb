package dev.keel.lab.chaos;

import dev.keel.lab.chaos.http.Caller;
import dev.keel.lab.chaos.http.HttpCourier;
import dev.keel.lab.chaos.http.HttpMemberCalls;
import dev.keel.lab.traffic.Cargo;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The traffic of a round: about a thousand records a second, and half a megabyte. */
final class Load {
  private static final Cargo CARGO = new Cargo(48, 1_000_000, 500);
  private static final Duration BURST_GAP = Duration.ofMillis(20);
  private static final Duration CHORE_GAP = Duration.ofMillis(400);
  private static final int POLLS_IN_A_STAY = 400;
  private static final Duration PATIENT = Duration.ofSeconds(20);

  /** So short that any fault leaves records in doubt. */
  private static final Duration HASTY = Duration.ofMillis(50);

  private Load() {}

  /** The names of its topics and groups all end in {@code tag}. */
  static Mix mix(String tag) {
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    topics.put("arrivals-" + tag, TopicSettings.DEFAULT.withSegments(256 << 10, 5_000));
    topics.put("berths-" + tag, TopicSettings.DEFAULT.withMinRanges(4));
    topics.put("tides-" + tag, TopicSettings.DEFAULT.withRetention(8_000, TopicSettings.UNLIMITED));
    return new Mix(
        topics,
        CARGO,
        List.of("billing-" + tag, "customs-" + tag),
        BURST_GAP,
        CHORE_GAP,
        POLLS_IN_A_STAY,
        true);
  }

  /** The station whose HTTP requests all go to one broker, and which is therefore on its side. */
  static String callersOf(int broker) {
    return "callers-" + broker;
  }

  /** Each of the two groups has a member in every quarter, and one that calls over HTTP. */
  static void begin(Clients clients, List<Address> brokers) {
    for (Quarter quarter : Quarter.values()) {
      int group = quarter.door() % 2;
      clients.staff(
          quarter.station(),
          quarter,
          new Role.Feeding(PATIENT),
          new Role.Feeding(HASTY),
          new Role.Billing(group),
          new Role.BillingByToken(1 - group),
          new Role.Browsing());
    }
    for (int broker = 0; broker < brokers.size(); broker++) {
      Caller one = clients.callerOf(List.of(brokers.get(broker)));
      clients.staff(callersOf(broker), Quarter.OPEN, new Role.Posting(new HttpCourier(one), false));
    }
    Caller any = clients.callerOf(brokers);
    clients.staff(
        "callers",
        Quarter.OPEN,
        new Role.Posting(new HttpCourier(any), true),
        new Role.Posting(new HttpCourier(any), true),
        new Role.BillingThrough(0, new HttpMemberCalls(any)),
        new Role.BillingThrough(1, new HttpMemberCalls(any)));
    clients.startOperator();
  }
}
