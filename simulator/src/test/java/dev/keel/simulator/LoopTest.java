package dev.keel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final World world = new World(7);
  private final Machine machine = world.addMachine("a");
  private final Host host = machine.start();
  private final Loop loop = host.newLoop("main");
  private final List<String> log = new ArrayList<>();

  @Test
  void deferredWorkRunsAfterWhatIsReadyAndBeforeTheNextTurn() {
    loop.execute(
        () -> {
          loop.execute(() -> log.add("next turn"));
          loop.defer(() -> loop.defer(() -> log.add("deferred twice")));
        });
    loop.execute(() -> log.add("ready"));
    world.runFor(SECOND);

    assertThat(log).containsExactly("ready", "deferred twice", "next turn");
  }

  @Test
  void timersThatCameDueInAPauseFireOnWakingUnlessCancelled() {
    loop.every(SECOND, () -> log.add("tick"));
    Timer doomed = loop.schedule(SECOND.multipliedBy(3), () -> log.add("cancelled"));
    loop.schedule(SECOND.multipliedBy(2), doomed::cancel);
    machine.pause();
    world.runFor(SECOND.multipliedBy(10));
    assertThat(log).isEmpty();
    assertThat(machine.pendingTimers()).isEqualTo(3);

    machine.resume();
    world.runFor(Duration.ofMillis(1));

    assertThat(log).containsExactly("tick");
    assertThat(machine.pendingTimers()).isEqualTo(1);
  }

  @Test
  void aKilledProcessRunsNothingMore() {
    loop.execute(() -> log.add("task"));
    loop.schedule(SECOND, () -> log.add("timer"));
    machine.kill();
    machine.start();
    world.runFor(SECOND.multipliedBy(2));

    assertThat(log).isEmpty();
  }

  @Test
  void touchingAnotherLoopFailsTheRunAndNamesTheSeed() {
    host.newLoop("other").execute(() -> loop.defer(() -> {}));

    assertThatThrownBy(() -> world.runFor(SECOND))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("Seed 7", "a/other touched what belongs to a/main");
  }

  @Test
  void waitingInVainNamesTheSeed() {
    assertThatThrownBy(() -> world.runUntil(() -> false, SECOND)).hasMessageContaining("Seed 7");
  }

  @Test
  void eachHostHasItsOwnClock() {
    assertThat(world.addMachine("b").start().newLoop("main").nanoTime())
        .isNotEqualTo(loop.nanoTime());
  }
}
