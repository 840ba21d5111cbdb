package dev.keel.lab.bench.generator;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.bench.system.GroupMember;
import dev.keel.lab.workload.Cast;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's application, from its join to its exit or the end of the run. */
final class MemberPart implements Stage.Part, GroupMember.Witness {
  private static final int BATCH = 5000;
  private static final long SETUP_POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_POLL_NANOS = Duration.ofSeconds(5).toNanos();

  /** By then a crashed member has timed out, and what it holds in this process can be freed. */
  private static final Duration BURIAL = Duration.ofSeconds(15);

  private final Stage stage;
  private final int index;
  private final Cast.Member member;
  private final Cast.Group group;
  private final Cast.@Nullable Replacement replacement;
  private final Commits commits;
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
  MemberPart(Stage stage, int index, Cast.@Nullable Replacement replacement) {
    this.stage = stage;
    this.index = index;
    this.member = stage.cast.members().get(index);
    this.group = stage.cast.groups().get(member.group());
    this.replacement = replacement;
    this.commits = new Commits(stage, index);
    // A slow member takes about half a second of events at a time, so that it still polls often.
    double rate =
        group.topics().stream()
                .mapToDouble(each -> stage.cast.topics().get(each).warmUpRate())
                .sum()
            / group.size();
    this.slow = group.pace() == Cast.Pace.SLOW;
    this.batch = slow ? (int) Math.clamp(rate / 2, 1, BATCH) : BATCH;
    this.assigned = member.joinNanos() != Cast.Member.DURING_SETUP;
    stage.unassigned.add(assigned ? 0 : 1);
  }

  Commits commits() {
    return commits;
  }

  /**
   * The run ends with this member stuck in its library, so a commit that it owes never succeeds.
   */
  void abandon() {
    if (commits.isWanted(ordinal)) {
      commits.begin(life, ordinal).accept(Answer.UNKNOWN);
    }
  }

  @Override
  public void play() throws InterruptedException {
    if (member.joinNanos() != Cast.Member.DURING_SETUP) {
      stage.clock.awaitStart();
      stage.clock.sleepUntil(member.joinNanos());
    }
    List<String> topics =
        group.topics().stream().map(each -> stage.cast.topics().get(each).name()).toList();
    GroupMember self = stage.clients.join(member.client(), group.name(), topics, this);
    long exitNanos = replacement == null ? Long.MAX_VALUE : replacement.atNanos();
    while (waitBefore(exitNanos).isPresent()) {
      if (stage.clock.isStarted() && !slow && !commitsEachBatch()) {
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
    long now = stage.clock.now();
    long longestNanos = stage.clock.isStarted() ? LONGEST_POLL_NANOS : SETUP_POLL_NANOS;
    long until = Math.min(Math.min(exitNanos, commits.nextDueNanos()), now + longestNanos);
    return stage.isOver() || now >= exitNanos
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(Math.max(0, until - now)));
  }

  private boolean commitsEachBatch() {
    return stage.cast.workload().commitMs() == 0;
  }

  private void commitIfDue(GroupMember self) {
    long now = stage.clock.now();
    if (commitsEachBatch() || now >= commits.nextDueNanos()) {
      if (commits.isWanted(ordinal)) {
        self.commit(commitsEachBatch());
      }
      commits.passDueTimes(now);
    }
  }

  private void step(GroupMember self, Duration wait) {
    poll(self, wait);
    commitIfDue(self);
    if (!stage.clock.isStarted() && assigned != self.isAssigned()) {
      assigned = !assigned;
      stage.unassigned.add(assigned ? -1 : 1);
    }
  }

  private void poll(GroupMember self, Duration wait) {
    self.poll(batch, wait, this::take);
    handle();
  }

  private void take(String from, ByteBuffer key, ByteBuffer value) {
    if (!from.equals(topicName)) {
      topicName = from;
      topic = stage.payloads.numberOf(from);
    }
    Payloads.Event event = stage.recognise(from, topic, key, value);
    if (event != null) {
      polled = polled == null ? new ArrayList<>(1) : polled;
      polled.add(event);
    }
  }

  private void handle() {
    if (polled == null) {
      return;
    }
    long polledNanos = stage.clock.now();
    for (Payloads.Event event : polled) {
      long heldNanos = slow ? dawdle(event) : polledNanos;
      stage.recorder.delivered(
          event.id(),
          event.topic(),
          event.key(),
          index,
          life,
          ordinal++,
          generation,
          polledNanos,
          heldNanos);
      stage.delivered.increment();
    }
    polled = null;
  }

  /** Half speed: an event intended for t is handled at 2t, or when the drain begins. */
  private long dawdle(Payloads.Event event) {
    stage.clock.sleepUntil(
        Math.min(2 * event.intendedNanos(), stage.cast.workload().lastPhase().toNanos()));
    return stage.clock.now();
  }

  private void exit(GroupMember self, Cast.Replacement how) {
    switch (how.exit()) {
      case LEAVE -> self.commit(true);
      case CRASH -> {
        self.fallSilent();
        stage.clock.sleepUntil(how.atNanos() + BURIAL.toNanos());
      }
      case FREEZE -> {
        self.fallSilent();
        stage.clock.sleepUntil(how.atNanos() + Cast.Replacement.FROZEN.toNanos());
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
  public Consumer<Answer> commitBegins() {
    return commits.begin(life, ordinal);
  }

  @Override
  public void restarted() {
    life++;
  }
}
