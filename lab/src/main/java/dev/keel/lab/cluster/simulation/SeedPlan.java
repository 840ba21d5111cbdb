package dev.keel.lab.cluster.simulation;

import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.simulation.faults.NemesisProfile;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.cluster.traffic.RecordContents;
import dev.keel.lab.cluster.traffic.TrafficMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * The cluster, traffic and faults that a seed draws before its run begins.
 *
 * @param zones 0 if the brokers have none
 * @param sites the roles of each client machine
 * @param faultPhase how long the faults go on
 */
record SeedPlan(
    int brokers,
    int zones,
    int vnodes,
    HardwareProfile hardwareProfile,
    TrafficMix mix,
    List<List<ClientRole>> sites,
    NemesisProfile nemesisProfile,
    Duration faultPhase) {
  private static final List<String> TOPICS = List.of("arrivals", "departures");
  private static final List<String> GROUPS = List.of("billing", "customs");

  static SeedPlan draw(RandomChoices random, int minBrokers) {
    int brokers = drawBrokers(random, minBrokers);
    TrafficMix mix = drawMix(random);
    return new SeedPlan(
        brokers,
        random.oneIn(2) ? 0 : random.oneIn(3) ? random.from(1, 4) : 3,
        random.scale(1, Math.max(3, brokers / 2)),
        HardwareProfile.draw(random),
        mix,
        drawSites(random, mix.groups().size()),
        NemesisProfile.draw(random),
        Duration.ofSeconds(random.from(14, 48)).multipliedBy(random.oneIn(30) ? 4 : 1));
  }

  private static int drawBrokers(RandomChoices random, int least) {
    if (least > Simulation.FEWEST_BROKERS) {
      return random.scale(least, 2 * least);
    }
    return random.oneIn(50)
        ? random.from(8, 30)
        : random.oneIn(5) ? random.from(5, 7) : random.from(3, 5);
  }

  private static TrafficMix drawMix(RandomChoices random) {
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    TOPICS
        .subList(0, random.oneIn(4) ? 2 : 1)
        .forEach(topic -> topics.put(topic, drawSettings(random)));
    return new TrafficMix(
        topics,
        new RecordContents(
            random.scale(2, 16),
            random.oneIn(8) ? 20_000 : random.scale(10, 1_000),
            random.scale(3, 20)),
        GROUPS.subList(0, random.oneIn(5) ? 2 : 1),
        random.millis(200, 2_000),
        random.millis(500, 10_000),
        random.scale(10, 300),
        random.oneIn(4));
  }

  private static TopicSettings drawSettings(RandomChoices random) {
    TopicSettings settings =
        TopicSettings.DEFAULT
            .withMinRanges(random.scale(1, 3))
            .withSegments(random.scale(1_024, 1 << 20), random.scale(1_000, 60_000));
    return switch (random.from(1, 10)) {
      case 1 -> settings.withRetention(random.scale(1_000, 10_000), TopicSettings.UNLIMITED);
      case 2 -> settings.withRetention(TopicSettings.UNLIMITED, random.scale(4_096, 40_000));
      default -> settings;
    };
  }

  private static List<List<ClientRole>> drawSites(RandomChoices random, int groups) {
    List<ClientRole> roles = new ArrayList<>();
    roles.add(new ClientRole.Feeding(Duration.ofSeconds(20)));
    roles.add(new ClientRole.Feeding(random.millis(20, 20_000)));
    roles.add(new ClientRole.Resuming(random.millis(200, 8_000)));
    roles.add(new ClientRole.Browsing());
    for (int group = 0; group < groups; group++) {
      for (int members = random.scale(1, 3) + (group == 0 ? 1 : 0); members > 0; members--) {
        roles.add(
            random.oneIn(2) ? new ClientRole.Billing(group) : new ClientRole.BillingByToken(group));
      }
    }
    if (random.oneIn(2)) {
      roles.add(new ClientRole.Subscribing(random.from(0, groups - 1)));
    }
    List<ClientRole> shuffled = random.some(roles.size(), roles);
    int count = random.from(2, 3);
    return IntStream.range(0, count)
        .mapToObj(
            site ->
                IntStream.range(0, shuffled.size())
                    .filter(i -> i % count == site)
                    .mapToObj(shuffled::get)
                    .toList())
        .toList();
  }
}
