package dev.keel.lab.benchmark.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the random choices that turn a workload into a {@link Population}. */
final class PopulationBuilder {
  private static final long REST_AFTER_REPLACEMENT_NANOS = TimeSpan.nanos(16);

  private static final List<Population.Exit> EXITS_IN_TURN = List.of(Population.Exit.values());

  private final Workload workload;
  private final RandomGenerator random;
  private final Set<String> names = new HashSet<>();
  private final List<Population.Member> members = new ArrayList<>();

  PopulationBuilder(Workload workload) {
    this.workload = workload;
    this.random = workload.random("cast", 0);
  }

  Population population() {
    List<Population.Group> groups = groups();
    List<Population.Topic> topics = topics(groups);
    List<Integer> clientOfFeed = dealToClients(workload.feeds());
    List<List<Integer>> seats = placeMembers(groups);
    List<Population.Replacement> churn = churn(groups, seats);
    return new Population(
        workload, topics, clientOfFeed, groups, List.copyOf(members), churn, splits());
  }

  private List<Population.Group> groups() {
    int count = workload.groups();
    List<Integer> firstTopics = oneEachThenApportion(count, workload.fanoutSkew());
    List<Integer> sizes = workload.members().deal(count, random);
    List<Integer> topicCounts = workload.topicsPerGroup().deal(count, random);
    List<Population.Pace> paces =
        new ArrayList<>(
            Collections.nCopies(roundUp(workload.slowShare() * count), Population.Pace.SLOW));
    paces.addAll(
        Collections.nCopies(
            Math.min(count - paces.size(), roundUp(workload.lateShare() * count)),
            Population.Pace.LATE));
    paces.addAll(Collections.nCopies(count - paces.size(), Population.Pace.PROMPT));
    Collections.shuffle(paces, random);
    List<Population.Group> groups = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Set<Integer> topics = new LinkedHashSet<>(List.of(firstTopics.get(i)));
      while (topics.size() < topicCounts.get(i)) {
        topics.add(random.nextInt(workload.topics()));
      }
      groups.add(new Population.Group(name("g"), List.copyOf(topics), sizes.get(i), paces.get(i)));
    }
    return groups;
  }

  private List<Population.Topic> topics(List<Population.Group> groups) {
    List<Integer> slots =
        oneEachThenApportion(Math.max(workload.feeds(), workload.topics()), workload.topicSkew());
    Collections.shuffle(slots, random);
    List<List<Integer>> feedsOf = emptyLists(workload.topics());
    for (int slot = 0; slot < slots.size(); slot++) {
      feedsOf.get(slots.get(slot)).add(slot % workload.feeds());
    }
    List<List<Integer>> groupsOf = emptyLists(workload.topics());
    for (int group = 0; group < groups.size(); group++) {
      for (int topic : groups.get(group).topics()) {
        groupsOf.get(topic).add(group);
      }
    }
    Weights traffic = Weights.zipf(workload.topics(), workload.topicSkew());
    double rate = workload.phases().getFirst().rate();
    return IntStream.range(0, workload.topics())
        .mapToObj(
            rank ->
                new Population.Topic(
                    name("t"),
                    feedsOf.get(rank),
                    groupsOf.get(rank),
                    rate * traffic.share(rank),
                    groupsOf.get(rank).stream()
                        .mapToInt(group -> groups.get(group).size())
                        .max()
                        .orElse(0)))
        .toList();
  }

  /** Gives each group its first members, and returns them by group. */
  private List<List<Integer>> placeMembers(List<Population.Group> groups) {
    List<Integer> clients = dealToClients(groups.stream().mapToInt(Population.Group::size).sum());
    List<List<Integer>> seats = emptyLists(groups.size());
    for (int group = 0; group < groups.size(); group++) {
      long joinNanos =
          groups.get(group).pace() == Population.Pace.LATE
              ? workload.lastPhase().fromNanos()
              : Population.Member.DURING_SETUP;
      for (int i = 0; i < groups.get(group).size(); i++) {
        seats.get(group).add(members.size());
        members.add(new Population.Member(group, clients.get(members.size()), joinNanos));
      }
    }
    return seats;
  }

  /** A newcomer takes the old member's place in its client, so no client grows. */
  private List<Population.Replacement> churn(
      List<Population.Group> groups, List<List<Integer>> seats) {
    List<Integer> rested =
        IntStream.range(0, groups.size())
            .filter(group -> groups.get(group).pace() == Population.Pace.PROMPT)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    List<Population.Replacement> churn = new ArrayList<>();
    int firstResting = 0;
    for (long at : evenlySpaced(workload.scored(), workload.churnPerS())) {
      for (;
          firstResting < churn.size()
              && at - churn.get(firstResting).atNanos() > REST_AFTER_REPLACEMENT_NANOS;
          firstResting++) {
        rested.add(churn.get(firstResting).group());
      }
      if (!rested.isEmpty()) {
        Collections.swap(rested, random.nextInt(rested.size()), rested.size() - 1);
        int group = rested.removeLast();
        int old = seats.get(group).set(random.nextInt(seats.get(group).size()), members.size());
        churn.add(
            new Population.Replacement(
                at,
                group,
                old,
                members.size(),
                EXITS_IN_TURN.get(churn.size() % EXITS_IN_TURN.size())));
        members.add(new Population.Member(group, members.get(old).client(), at));
      }
    }
    return churn;
  }

  private List<Population.Split> splits() {
    KeyChooser keyChooser = new KeyChooser(workload);
    List<Population.Split> splits = new ArrayList<>();
    for (int i = 0; i < workload.phases().size(); i++) {
      Phase phase = workload.phases().get(i);
      for (long at : evenlySpaced(workload.spanOfPhase(i), phase.splitsPerHour() / 3600)) {
        splits.add(
            new Population.Split(
                at, keyChooser.topic(phase, at, random), random.nextInt(workload.keysPerTopic())));
      }
    }
    return splits;
  }

  /** Times at a steady rate, the first of them half an interval in. */
  private static List<Long> evenlySpaced(TimeSpan span, double perSecond) {
    List<Long> times = new ArrayList<>();
    for (int i = 0; (i + 0.5) / perSecond * 1e9 < span.toNanos() - span.fromNanos(); i++) {
      times.add(span.fromNanos() + TimeSpan.nanos((i + 0.5) / perSecond));
    }
    return times;
  }

  /**
   * The topics of {@code items} things: one each in rank order, while they last, and the rest by
   * Zipf.
   */
  private List<Integer> oneEachThenApportion(int items, double skew) {
    List<Integer> topics =
        IntStream.range(0, Math.min(items, workload.topics()))
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    int[] more = Weights.zipf(workload.topics(), skew).apportion(items - topics.size());
    for (int rank = 0; rank < more.length; rank++) {
      topics.addAll(Collections.nCopies(more[rank], rank));
    }
    return topics;
  }

  private List<Integer> dealToClients(int count) {
    List<Integer> clients =
        IntStream.range(0, count)
            .map(i -> i / workload.perClient())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(clients, random);
    return clients;
  }

  private String name(String prefix) {
    String name = prefix + HexFormat.of().toHexDigits(random.nextLong(), 12);
    return names.add(name) ? name : name(prefix);
  }

  /** Forgives the last digit, so that 7% of 100 is 7. */
  private static int roundUp(double amount) {
    return (int) Math.ceil(amount - 1e-9);
  }

  private static List<List<Integer>> emptyLists(int count) {
    return Stream.<List<Integer>>generate(ArrayList::new).limit(count).toList();
  }
}
