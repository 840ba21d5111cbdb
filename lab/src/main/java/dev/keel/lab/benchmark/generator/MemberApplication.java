package dev.keel.lab.benchmark.generator;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemMember;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's application, from its join to its exit or the end of the run. */
final class MemberApplication implements GeneratorContext.Part, SystemMember.Listener {
  private static final int BATCH = 5000;
  private static final long SETUP_POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_POLL_NANOS = Duration.ofSeconds(5).toNanos();

  /** By then a crashed member has timed out, and what it holds in this process can be freed. */
  private static final Duration SESSION_EXPIRY_WAIT = Duration.ofSeconds(15);

  private final GeneratorContext context;
  private final int index;
  private final Population.Member member;
  private final Population.Group group;
  private final Population.@Nullable Replacement replacement;
  private final CommitScheduler commits;
  private final int batch;
  private final boolean slow;

  /** Made anew for each poll, since fresh memory is quicker to reach than this member's own. */
  private @Nullable List<Payloads.Event> polled;

  // The topic of the last record, which is mostly that of the next.
  private String topicName = "";
  private int topic = -1;

  private int life;
  private long ordinal;
  private long generation;
  private boolean assigned;

  /** {@code replacement} is the one that ends this member, if any does. */
  MemberApplication(
      GeneratorContext context, int index, Population.@Nullable Replacement replacement) {
    this.context = context;
    this.index = index;
    this.member = context.population.members().get(index);
    this.group = context.population.groups().get(member.group());
    this.replacement = replacement;
    this.commits = new CommitScheduler(context, index);
    // A slow member takes about half a second of events at a time, so that it still polls often.
    double rate =
        group.topics().stream()
                .mapToDouble(each -> context.population.topics().get(each).warmUpRate())
                .sum()
            / group.size();
    this.slow = group.pace() == Population.Pace.SLOW;
    this.batch = slow ? (int) Math.clamp(rate / 2, 1, BATCH) : BATCH;
    this.assigned = member.joinNanos() != Population.Member.DURING_SETUP;
    context.unassigned.add(assigned ? 0 : 1);
  }

  CommitScheduler commits() {
    return commits;
  }

  /**
   * The run ends with this member stuck in its library, so a commit that it owes never succeeds.
   */
  void abandon() {
    if (commits.isWanted(ordinal)) {
      commits.begin(life, ordinal).accept(CallResult.UNKNOWN);
    }
  }

  @Override
  public void play() throws InterruptedException {
    if (member.joinNanos() != Population.Member.DURING_SETUP) {
      context.clock.awaitStart();
      context.clock.sleepUntil(member.joinNanos());
    }
    List<String> topics =
        group.topics().stream().map(each -> context.population.topics().get(each).name()).toList();
    SystemMember self = context.clients.join(member.client(), group.name(), topics, this);
    long exitNanos = replacement == null ? Long.MAX_VALUE : replacement.atNanos();
    while (waitBefore(exitNanos).isPresent()) {
      if (context.clock.isStarted() && !slow && !commitsEachBatch()) {
        self.follow(
            batch,
            () -> {
              handle();
              commitIfDue(self);
              return waitBefore(exitNanos);
            },
            this::take);
      } else {
        step(self, waitBefore(exitNanos).orElse(Duration.ZERO));
      }
    }
    if (replacement != null) {
      exit(self, replacement);
    } else if (commits.isWanted(ordinal) || !commits.areAllAnswered()) {
      // Kafka's client tells of a commit's end only to a thread that calls it again.
      self.commit(true);
    }
  }

  /** How long the next poll may wait, unless the member is to poll no more. */
  private Optional<Duration> waitBefore(long exitNanos) {
    long now = context.clock.now();
    long longestNanos = context.clock.isStarted() ? LONGEST_POLL_NANOS : SETUP_POLL_NANOS;
    long until = Math.min(Math.min(exitNanos, commits.nextDueNanos()), now + longestNanos);
    return context.isOver() || now >= exitNanos
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(Math.max(0, until - now)));
  }

  private boolean commitsEachBatch() {
    return context.population.workload().commitMs() == 0;
  }

  private void commitIfDue(SystemMember self) {
    long now = context.clock.now();
    if (commitsEachBatch() || now >= commits.nextDueNanos()) {
      if (commits.isWanted(ordinal)) {
        self.commit(commitsEachBatch());
      }
      commits.passDueTimes(now);
    }
  }

  private void step(SystemMember self, Duration wait) {
    poll(self, wait);
    commitIfDue(self);
    if (!context.clock.isStarted() && assigned != self.isAssigned()) {
      assigned = !assigned;
      context.unassigned.add(assigned ? -1 : 1);
    }
  }

  private void poll(SystemMember self, Duration wait) {
    self.poll(batch, wait, this::take);
    handle();
  }

  private void take(String from, ByteBuffer key, ByteBuffer value) {
    if (!from.equals(topicName)) {
      topicName = from;
      topic = context.payloads.numberOf(from);
    }
    Payloads.Event event = context.recognise(from, topic, key, value);
    if (event != null) {
      polled = polled == null ? new ArrayList<>(1) : polled;
      polled.add(event);
    }
  }

  private void handle() {
    if (polled == null) {
      return;
    }
    long polledNanos = context.clock.now();
    for (Payloads.Event event : polled) {
      long heldNanos = slow ? slowHandlingNanos(event) : polledNanos;
      context.recorder.delivered(
          event.id(),
          event.topic(),
          event.key(),
          index,
          life,
          ordinal++,
          generation,
          polledNanos,
          heldNanos);
      context.delivered.increment();
    }
    polled = null;
  }

  /** Half speed: an event intended for t is handled at 2t, or when the drain begins. */
  private long slowHandlingNanos(Payloads.Event event) {
    context.clock.sleepUntil(
        Math.min(2 * event.intendedNanos(), context.population.workload().lastPhase().toNanos()));
    return context.clock.now();
  }

  private void exit(SystemMember self, Population.Replacement how) {
    switch (how.exit()) {
      case LEAVE -> self.commit(true);
      case CRASH -> {
        self.fallSilent();
        context.clock.sleepUntil(how.atNanos() + SESSION_EXPIRY_WAIT.toNanos());
      }
      case FREEZE -> {
        self.fallSilent();
        context.clock.sleepUntil(how.atNanos() + Population.Replacement.FROZEN.toNanos());
        self.wake();
        self.commit(true);
        poll(self, Duration.ZERO);
      }
    }
    self.leave();
  }

  @Override
  public void generation(long current) {
    generation = current;
  }

  @Override
  public Consumer<CallResult> commitBegins() {
    return commits.begin(life, ordinal);
  }

  @Override
  public void restarted() {
    life++;
  }
}
