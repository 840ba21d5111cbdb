package dev.keel.broker.vnode;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TicketsTest {
  private final World world = new World(1);
  private final Tickets tickets =
      new Tickets(world.addMachine("broker").start().newLoop("control"));
  private int heard;

  @Test
  void aTicketIsGoodOnceAndThenTheNextIs() {
    tickets.keep(7, List.of(() -> ++heard > 0));

    assertThat(List.of(tickets.renew(7), tickets.renew(7), tickets.renew(8)))
        .containsExactly(true, false, true);
    assertThat(heard).isEqualTo(2);
  }

  @Test
  void oneThatWasHeldUpKeepsNobodyAlive() {
    tickets.keep(7, List.of(() -> ++heard > 0));

    world.runFor(Duration.ofMillis(3_100));

    assertThat(tickets.renew(7)).isFalse();
    assertThat(heard).isZero();
  }

  @Test
  void aMemberThatIsBehindSpendsItThoughAllAreHeard() {
    tickets.keep(7, List.of(() -> false, () -> ++heard > 0));

    assertThat(List.of(tickets.renew(7), tickets.renew(8))).containsOnly(false);
    assertThat(heard).isEqualTo(1);
  }
}
