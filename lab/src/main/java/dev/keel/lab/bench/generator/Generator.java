package dev.keel.lab.bench.generator;

import dev.keel.lab.bench.judge.Recorder;
import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.workload.Arrivals;
import dev.keel.lab.workload.Cast;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plays one share of a cast: setup, the phases, the drain, and the audit. */
public final class Generator {
  private static final Duration LAST_COMMITS = Duration.ofSeconds(15);
  private static final int AUDITORS = 8;
  private static final int MOST_PLATFORM_FEEDS = 1000;

  /**
   * Waking costs more than an event does. What this delays is part of the wait, and of the send
   * lag.
   */
  private static final long SHORTEST_NAP_NANOS = 250_000;

  private final Stage stage;
  private final Share share;
  private final Map<Integer, FeedClient> feedClients = new HashMap<>();
  private final List<MemberPart> members = new ArrayList<>();
  private final List<Thread> memberThreads = new ArrayList<>();

  /** Begins setup: makes the feeds, and has the first members join. */
  public Generator(Cast cast, Share share, Clients clients, Recorder recorder) {
    this.stage = new Stage(cast, clients, recorder);
    this.share = share;
    for (int feed = 0; feed < cast.clientOfFeed().size(); feed++) {
      int client = cast.clientOfFeed().get(feed);
      if (share.includes(client)) {
        feedClients
            .computeIfAbsent(client, unused -> new FeedClient(stage))
            .addFeed(feed, clients.newFeed(client));
      }
    }
    // Virtual threads are not preempted, so busy members could keep virtual feeds from sending on
    // time.
    Thread.Builder feedThreads =
        feedClients.size() <= MOST_PLATFORM_FEEDS
            ? Thread.ofPlatform().daemon()
            : Thread.ofVirtual();
    feedClients.forEach(
        (number, client) -> stage.start(feedThreads, "feed client " + number, client));
    Map<Integer, Cast.Replacement> exits =
        cast.churn().stream().collect(Collectors.toMap(Cast.Replacement::oldMember, exit -> exit));
    for (int index = 0; index < cast.members().size(); index++) {
      if (share.includes(cast.members().get(index).client())) {
        members.add(new MemberPart(stage, index, exits.get(index)));
        memberThreads.add(stage.start(Thread.ofVirtual(), "member " + index, members.getLast()));
      }
    }
  }

  /** Has the first phase begin when {@link System#nanoTime} reads {@code zeroNanoTime}. */
  public void start(long zeroNanoTime) {
    // All that setup made is moved now, in the warm-up, and not in a pause that is scored.
    System.gc();
    stage.clock.start(zeroNanoTime);
    stage.start(Thread.ofPlatform().daemon(), "schedule", this::keepSchedule);
  }

  public Counts counts() {
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return new Counts(
        stage.unassigned.sum(),
        stage.due.sum(),
        stage.answered.sum(),
        stage.pairsDue.sum(),
        stage.delivered.sum(),
        stage.clients.extraRequests(),
        Arrays.stream(stage.clients.recordsSent()).boxed().toList(),
        cpuNanos,
        stage.problems());
  }

  /** Ends the drain. Nothing more is sent or polled, and members make their last commits. */
  public void stop() throws InterruptedException {
    stage.end();
    long deadline = System.nanoTime() + LAST_COMMITS.toNanos();
    for (int i = 0; i < members.size(); i++) {
      if (!memberThreads.get(i).join(Duration.ofNanos(deadline - System.nanoTime()))) {
        members.get(i).abandon();
      }
    }
    for (MemberPart member : members) {
      while (!member.commits().areAllAnswered() && deadline - System.nanoTime() > 0) {
        Thread.sleep(10);
      }
      member.commits().giveUp();
    }
  }

  /** Reads this share's topics from their start. */
  public void audit() throws InterruptedException {
    Queue<Cast.Topic> topics =
        new ConcurrentLinkedQueue<>(
            IntStream.range(0, stage.cast.topics().size())
                .filter(share::includes)
                .mapToObj(stage.cast.topics()::get)
                .toList());
    List<Thread> auditors =
        IntStream.range(0, AUDITORS)
            .mapToObj(
                i ->
                    stage.start(
                        Thread.ofPlatform().daemon(),
                        "auditor " + i,
                        () -> {
                          for (Cast.Topic topic = topics.poll();
                              topic != null;
                              topic = topics.poll()) {
                            stage.clients.audit(topic.name(), this::audited);
                          }
                        }))
            .toList();
    for (Thread auditor : auditors) {
      auditor.join();
    }
  }

  private void audited(String topic, ByteBuffer key, ByteBuffer value) {
    Payloads.Event event = stage.recognise(topic, stage.payloads.numberOf(topic), key, value);
    if (event != null) {
      stage.recorder.audited(event.id(), event.topic(), event.key());
    }
  }

  /** The loop is open: each event is passed on at its time, whatever became of those before it. */
  private void keepSchedule() {
    Arrivals arrival = new Arrivals(stage.cast);
    FeedClient[] byFeed =
        stage.cast.clientOfFeed().stream().map(feedClients::get).toArray(FeedClient[]::new);
    while (arrival.next()) {
      FeedClient client = byFeed[arrival.feed()];
      if (client != null) {
        long now = stage.clock.now();
        if (now < arrival.intendedNanos()) {
          stage.clock.sleepUntil(Math.max(arrival.intendedNanos(), now + SHORTEST_NAP_NANOS));
        }
        client.enqueue(arrival);
        stage.due.increment();
        stage.pairsDue.add(stage.cast.topics().get(arrival.topic()).groups().size());
      }
    }
  }
}
