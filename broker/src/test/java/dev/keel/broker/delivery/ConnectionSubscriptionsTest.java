package dev.keel.broker.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.simulator.World;
import org.junit.jupiter.api.Test;

class ConnectionSubscriptionsTest {
  @Test
  @SuppressWarnings("NullAway") // Nothing is sent.
  void aBrokerThatIsFullGivesANewConnectionRoomOnlyForSmallStreams() {
    Loop loop = new World(1).addMachine("broker").start().newLoop("data");
    var budget = new DeliveryBudget(loop);
    var streams = new ConnectionSubscriptions(loop, null, budget, ByteQuota.UNLIMITED, null);
    assertThat(streams.lacksRoomFor(DecodedCursor.MAX_STEPS)).isFalse();

    budget.addStreams(1_000, DecodedCursor.MAX_STEPS);

    assertThat(streams.lacksRoomFor(1)).isFalse();
    assertThat(streams.lacksRoomFor(DecodedCursor.MAX_STEPS)).isTrue();
  }
}
