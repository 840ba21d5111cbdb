package dev.keel.lab.promises;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.client.KeelClient;
import dev.keel.client.admin.Admin;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.lab.history.Call;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.History;
import dev.keel.lab.history.Key;
import dev.keel.lab.history.Operation.Audit;
import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.Reshape;
import dev.keel.lab.recording.Place;
import dev.keel.lab.recording.Recorder;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Recorded clients at work on a real cluster. Make the topics first, then start what is wanted. */
final class Workload implements AutoCloseable {
  private static final int KEYS_IN_A_TOPIC = 48;
  private static final int PATIENT_FEEDS = 3;
  private static final int MOST_RANGES = 12;
  private static final Duration HASTE = Duration.ofMillis(50);
  private static final Duration BETWEEN_CHORES = Duration.ofMillis(300);

  private final String servers;
  private final long began = System.nanoTime();
  private final Recorder recorder = new Recorder(() -> System.nanoTime() - began);
  private final Random random = new Random(1);
  private final List<KeelClient> clients = new ArrayList<>();
  private final KeelClient operator;
  private final Map<String, List<Key>> topics = new LinkedHashMap<>();
  private final List<Feed> feeds = new ArrayList<>();
  private final List<Team> teams = new ArrayList<>();
  private final List<Place> glimpses = new CopyOnWriteArrayList<>();
  private final Crew traffic = new Crew();
  private final Crew members = new Crew();

  Workload(String servers) {
    this.servers = servers;
    this.operator = newClient();
  }

  KeelClient newClient() {
    clients.add(KeelClient.connect(servers));
    return clients.getLast();
  }

  Admin admin() {
    return operator.admin();
  }

  long now() {
    return recorder.now();
  }

  void createTopic(String topic, TopicSettings settings) {
    Await.answer(admin().createTopic(topic, settings));
    topics.put(
        topic,
        IntStream.range(0, KEYS_IN_A_TOPIC).mapToObj(i -> new Key(topic, "ship-" + i)).toList());
  }

  /** All producers write to all keys. One gives up quickly, so that faults leave it in doubt. */
  void startFeeds(int eventsPerSecond) {
    for (int i = 0; i < PATIENT_FEEDS; i++) {
      feeds.add(newFeed(ProducerOptions.DEFAULT));
    }
    feeds.add(newFeed(ProducerOptions.DEFAULT.withTimeout(HASTE)));
    int each = eventsPerSecond / feeds.size();
    feeds.forEach(feed -> traffic.repeat(() -> feed.burst(each)));
  }

  /** Starts members that read every topic, and an operator who notes their committed cursor. */
  Team startGroup(String group, int libraryMembers, int tokenMembers) {
    Team team = new Team(recorder, group, List.copyOf(topics.keySet()), random);
    teams.add(team);
    for (int i = 0; i < libraryMembers; i++) {
      members.repeat(new LibraryBiller(team, newClient())::step);
    }
    for (int i = 0; i < tokenMembers; i++) {
      members.repeat(new TokenBiller(team, newClient().groupCalls())::step);
    }
    nowAndThen(
        () ->
            Await.attempt(recorder.describe("operator", admin(), group)).ifPresent(glimpses::add));
    return team;
  }

  void startReshaping(String topic) {
    nowAndThen(() -> reshape(topic));
  }

  /** Tries a split or a merge at some key, and says whether it was done. */
  boolean reshape(String topic) {
    Bytes key = Bytes.utf8(keysOf(topic).get(random.nextInt(KEYS_IN_A_TOPIC)).name());
    int threshold = 1 + random.nextInt(MOST_RANGES - 1);
    Supplier<CompletableFuture<TopicDescription>> change =
        () ->
            admin()
                .describeTopic(topic)
                .thenCompose(
                    now ->
                        now.ranges().size() <= threshold
                            ? admin().split(topic, key)
                            : admin().merge(topic, key));
    return Await.attempt(
            recorder.record("operator", change, (call, after) -> new Reshape(call, topic)))
        .isPresent();
  }

  Reading read(String topic, Place place) {
    return new Reading(recorder, operator, keysOf(topic), place);
  }

  void read(String topic, Place place, Consumer<Reading> use) {
    try (Reading reading = read(topic, place)) {
      use.accept(reading);
    }
  }

  /** Waits until every group has billed, for every key, a record that is sent from now on. */
  void awaitProgress() {
    awaitBilled(now());
  }

  /** Waits until a record that was sent after a time fails in this way. */
  void awaitFailedProduce(Outcome outcome, long since) {
    Await.until(
        "a produce is " + outcome,
        () -> feeds.stream().anyMatch(feed -> feed.hasFailed(outcome, since)));
  }

  /** Ends the traffic with one last record for each key, and gives a time just before those. */
  long heal() {
    teams.forEach(team -> team.churning = false);
    traffic.finish();
    feeds.forEach(Feed::flush);
    Call healed = recorder.moment("tester");
    recorder.add(new Healed(healed, teams.stream().map(team -> team.group).toList()));
    newFeed(ProducerOptions.DEFAULT).round();
    awaitBilled(healed.returned());
    members.finish();
    return healed.returned();
  }

  /** Finds where each committed cursor that was noted stands, and audits every topic. */
  History audit(long healed) {
    for (String topic : topics.keySet()) {
      Await.each(glimpses, glimpse -> read(topic, glimpse, Reading::untilEachKey));
      try (Reading reading = read(topic, Place.EARLIEST)) {
        List<Event> events = reading.toEnd(healed);
        recorder.add(new Audit(recorder.moment("auditor"), events));
      }
    }
    return recorder.history();
  }

  @Override
  public void close() {
    traffic.dismiss();
    members.dismiss();
    clients.forEach(KeelClient::close);
  }

  private void awaitBilled(long time) {
    for (Team team : teams) {
      Deadline.after(Await.LIMIT)
          .await(
              () -> {
                traffic.check();
                members.check();
                return team.billed.behind(time, allKeys()).isEmpty();
              });
      assertThat(team.billed.behind(time, allKeys()))
          .as("keys that %s is stuck in", team.group)
          .isEmpty();
    }
  }

  private void nowAndThen(Runnable chore) {
    traffic.repeat(
        () -> {
          chore.run();
          LockSupport.parkNanos(BETWEEN_CHORES.toNanos());
        });
  }

  private Feed newFeed(ProducerOptions options) {
    return new Feed(recorder, newClient().producer(options), allKeys(), random);
  }

  private List<Key> keysOf(String topic) {
    return requireNonNull(topics.get(topic));
  }

  private List<Key> allKeys() {
    return topics.values().stream().flatMap(List::stream).toList();
  }
}
