package dev.keel.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hold may be well under a millisecond, which no cluster's timing shows reliably. */
class CommitLingerTest {
  @ParameterizedTest
  @CsvSource({"0, true", "10, true", "33, true", "34, false", "2000, false"})
  void aBusyBrokerHoldsOnlyAMemberThatCommitsSeldom(int millisSinceItsLast, boolean runsAtOnce) {
    var linger = new CommitLinger(new World(1).addMachine("broker").start().newLoop("control"));
    linger.admit(Duration.ofSeconds(2).toNanos(), () -> {});
    var ran = new AtomicBoolean();

    linger.admit(Duration.ofMillis(millisSinceItsLast).toNanos(), () -> ran.set(true));

    assertThat(ran.get()).isEqualTo(runsAtOnce);
  }
}
