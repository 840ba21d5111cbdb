package dev.keel.lab.simulation;

import dev.keel.lab.simulation.faults.Malice;
import dev.keel.lab.traffic.Cargo;
import dev.keel.lab.traffic.Dice;
import dev.keel.lab.traffic.Mix;
import dev.keel.lab.traffic.Role;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * All that a seed decides before its run begins.
 *
 * @param sites the roles of each client machine
 * @param storm how long the faults go on
 */
record Scenario(
    int brokers,
    int vnodes,
    Terrain terrain,
    Mix mix,
    List<List<Role>> sites,
    Malice malice,
    Duration storm) {
  private static final List<String> TOPICS = List.of("arrivals", "departures");
  private static final List<String> GROUPS = List.of("billing", "customs");

  static Scenario draw(Dice dice) {
    int brokers =
        dice.oneIn(50) ? dice.from(8, 30) : dice.oneIn(5) ? dice.from(5, 7) : dice.from(3, 5);
    Mix mix = drawMix(dice);
    return new Scenario(
        brokers,
        dice.scale(1, Math.max(3, brokers / 2)),
        Terrain.draw(dice),
        mix,
        drawSites(dice, mix.groups().size()),
        Malice.draw(dice),
        Duration.ofSeconds(dice.from(14, 48)));
  }

  private static Mix drawMix(Dice dice) {
    SequencedMap<String, TopicSettings> topics = new LinkedHashMap<>();
    TOPICS
        .subList(0, dice.oneIn(4) ? 2 : 1)
        .forEach(topic -> topics.put(topic, drawSettings(dice)));
    return new Mix(
        topics,
        new Cargo(
            dice.scale(2, 16), dice.oneIn(8) ? 20_000 : dice.scale(10, 1_000), dice.scale(3, 20)),
        GROUPS.subList(0, dice.oneIn(5) ? 2 : 1),
        dice.millis(200, 2_000),
        dice.millis(500, 10_000),
        dice.scale(10, 300),
        dice.oneIn(4));
  }

  private static TopicSettings drawSettings(Dice dice) {
    TopicSettings settings =
        TopicSettings.DEFAULT
            .withMinRanges(dice.scale(1, 3))
            .withSegments(dice.scale(1_024, 1 << 20), dice.scale(1_000, 60_000));
    return switch (dice.from(1, 10)) {
      case 1 -> settings.withRetention(dice.scale(1_000, 10_000), TopicSettings.UNLIMITED);
      case 2 -> settings.withRetention(TopicSettings.UNLIMITED, dice.scale(4_096, 40_000));
      default -> settings;
    };
  }

  private static List<List<Role>> drawSites(Dice dice, int groups) {
    List<Role> roles = new ArrayList<>();
    roles.add(new Role.Feeding(Duration.ofSeconds(20)));
    roles.add(new Role.Feeding(dice.millis(20, 20_000)));
    roles.add(new Role.Browsing());
    for (int group = 0; group < groups; group++) {
      for (int members = dice.scale(1, 3) + (group == 0 ? 1 : 0); members > 0; members--) {
        roles.add(dice.oneIn(2) ? new Role.Billing(group) : new Role.BillingByToken(group));
      }
    }
    List<Role> shuffled = dice.some(roles.size(), roles);
    int count = dice.from(2, 3);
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
