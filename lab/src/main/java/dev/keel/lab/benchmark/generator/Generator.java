package dev.keel.lab.benchmark.generator;

import dev.keel.lab.benchmark.analysis.TraceRecorder;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.workload.Arrivals;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates one shard's load: setup, the phases, the drain, and the audit. */
public final class Generator {
  private static final Duration LAST_COMMITS = Duration.ofSeconds(15);
  private static final int AUDITORS = 8;
  private static final int MOST_PLATFORM_FEEDS = 1000;

  /**
   * Waking costs more than an event does. What this delays is part of the wait, and of the send
   * lag.
   */
  private static final long SHORTEST_NAP_NANOS = 250_000;

  private final GeneratorContext context;
  private final GeneratorShard share;
  private final Map<Integer, FeedClient> feedClients = new HashMap<>();
  private final List<MemberApplication> members = new ArrayList<>();
  private final List<Thread> memberThreads = new ArrayList<>();

  /** Begins setup: makes the feeds, and has the first members join. */
  public Generator(
      Population population, GeneratorShard share, SystemClients clients, TraceRecorder recorder) {
    this.context = new GeneratorContext(population, clients, recorder);
    this.share = share;
    for (int feed = 0; feed < population.clientOfFeed().size(); feed++) {
      int client = population.clientOfFeed().get(feed);
      if (share.includes(client)) {
        feedClients
            .computeIfAbsent(client, unused -> new FeedClient(context))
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
        (number, client) -> context.start(feedThreads, "feed client " + number, client));
    Map<Integer, Population.Replacement> exits =
        population.churn().stream()
            .collect(Collectors.toMap(Population.Replacement::oldMember, exit -> exit));
    for (int index = 0; index < population.members().size(); index++) {
      if (share.includes(population.members().get(index).client())) {
        members.add(new MemberApplication(context, index, exits.get(index)));
        memberThreads.add(context.start(Thread.ofVirtual(), "member " + index, members.getLast()));
      }
    }
  }

  /** Has the first phase begin when {@link System#nanoTime} reads {@code zeroNanoTime}. */
  public void start(long zeroNanoTime) {
    // All that setup made is moved now, in the warm-up, and not in a pause that is scored.
    System.gc();
    context.clock.start(zeroNanoTime);
    context.start(Thread.ofPlatform().daemon(), "schedule", this::keepSchedule);
  }

  public GeneratorCounts counts() {
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return new GeneratorCounts(
        context.unassigned.sum(),
        context.due.sum(),
        context.answered.sum(),
        context.pairsDue.sum(),
        context.delivered.sum(),
        context.clients.extraRequests(),
        Arrays.stream(context.clients.recordsSent()).boxed().toList(),
        cpuNanos,
        context.problems());
  }

  /** Ends the drain. Nothing more is sent or polled, and members make their last commits. */
  public void stop() throws InterruptedException {
    context.end();
    long deadline = System.nanoTime() + LAST_COMMITS.toNanos();
    for (int i = 0; i < members.size(); i++) {
      if (!memberThreads.get(i).join(Duration.ofNanos(deadline - System.nanoTime()))) {
        members.get(i).abandon();
      }
    }
    for (MemberApplication member : members) {
      while (!member.commits().areAllAnswered() && deadline - System.nanoTime() > 0) {
        Thread.sleep(10);
      }
      member.commits().giveUp();
    }
  }

  /** Reads this share's topics from their start. */
  public void audit() throws InterruptedException {
    Queue<Population.Topic> topics =
        new ConcurrentLinkedQueue<>(
            IntStream.range(0, context.population.topics().size())
                .filter(share::includes)
                .mapToObj(context.population.topics()::get)
                .toList());
    List<Thread> auditors =
        IntStream.range(0, AUDITORS)
            .mapToObj(
                i ->
                    context.start(
                        Thread.ofPlatform().daemon(),
                        "auditor " + i,
                        () -> {
                          for (Population.Topic topic = topics.poll();
                              topic != null;
                              topic = topics.poll()) {
                            audit(topic);
                          }
                        }))
            .toList();
    for (Thread auditor : auditors) {
      auditor.join();
    }
  }

  private void audit(Population.Topic topic) {
    try {
      context.clients.audit(topic.name(), this::audited);
    } catch (CompletionException unavailable) {
      int number = context.payloads.numberOf(topic.name());
      IntStream.range(0, context.population.workload().keysPerTopic())
          .forEach(key -> context.recorder.unreadable(number, key));
    }
  }

  private void audited(String topic, ByteBuffer key, ByteBuffer value) {
    Payloads.Event event = context.recognise(topic, context.payloads.numberOf(topic), key, value);
    if (event != null) {
      context.recorder.audited(event.id(), event.topic(), event.key());
    }
  }

  /** The loop is open: each event is passed on at its time, whatever became of those before it. */
  private void keepSchedule() {
    Arrivals arrival = new Arrivals(context.population);
    FeedClient[] byFeed =
        context.population.clientOfFeed().stream().map(feedClients::get).toArray(FeedClient[]::new);
    while (arrival.next()) {
      FeedClient client = byFeed[arrival.feed()];
      if (client != null) {
        long now = context.clock.now();
        if (now < arrival.intendedNanos()) {
          context.clock.sleepUntil(Math.max(arrival.intendedNanos(), now + SHORTEST_NAP_NANOS));
        }
        client.enqueue(arrival);
        context.due.increment();
        context.pairsDue.add(context.population.topics().get(arrival.topic()).groups().size());
      }
    }
  }
}
