package dev.keel.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlStallGuardTest {
  private final World world = new World(1);
  private final Loop loop = world.addMachine("broker").start().newLoop("data");
  private final List<Callback<String>> served = new ArrayList<>();
  private final List<String> answers = new ArrayList<>();
  private Duration busyFor = Duration.ZERO;

  @Test
  void clientsAreSentElsewhereOnlyWhileTheControlLoopIsStuck() {
    loop.execute(
        () -> {
          var guard = new ControlStallGuard(loop, () -> busyFor);
          ask(guard);
          loop.schedule(Duration.ofSeconds(5), () -> busyFor = Duration.ofSeconds(1));
          loop.schedule(Duration.ofSeconds(6), () -> ask(guard));
          loop.schedule(Duration.ofSeconds(7), () -> busyFor = Duration.ZERO);
          loop.schedule(Duration.ofSeconds(8), () -> ask(guard));
          loop.schedule(Duration.ofSeconds(9), () -> served.forEach(done -> done.ok("served")));
        });

    world.runFor(Duration.ofSeconds(5));
    assertThat(answers).isEmpty();
    world.runFor(Duration.ofSeconds(5));
    assertThat(answers).containsExactly("NOT_LEADER UNKNOWN", "NOT_LEADER REFUSED", "served");
  }

  private void ask(ControlStallGuard guard) {
    guard.pass(
        Callback.<String>of(answers::add, why -> answers.add(why.code() + " " + why.outcome())),
        served::add);
  }
}
