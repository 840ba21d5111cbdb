package dev.keel.broker.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.Done;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store starts overloaded, and any one append overloads it again. */
class AppendAdmissionTest {
  private static final Duration A_MOMENT = Duration.ofMillis(20);
  private static final int SMALL_BYTES = AppendAdmission.LARGE_APPEND_BYTES / 2;

  private final World world = new World(1);
  private final Loop loop = world.addMachine("broker").start().newLoop("data");
  private final List<String> admitted = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private boolean overloaded = true;
  private final AppendAdmission admission =
      new AppendAdmission(loop, () -> overloaded, bytes -> true);

  @Test
  void queuedAppendsAreAdmittedTogetherInOrderOfArrival() {
    offer("first", SMALL_BYTES);
    offer("second", SMALL_BYTES);
    world.runFor(A_MOMENT);

    overloaded = false;
    offer("latecomer", SMALL_BYTES);
    world.runFor(A_MOMENT);

    assertThat(admitted).startsWith("first", "second");
    assertThat(refused).isEmpty();
  }

  @Test
  void aStoreThatStaysOverloadedAdmitsNothingAndRefusesInTime() {
    offer("queued", SMALL_BYTES);
    world.runFor(A_MOMENT);
    assertThat(refused).isEmpty();

    world.runFor(RequestWaits.APPEND_QUEUE);

    assertThat(refused).containsExactly("queued");
    assertThat(admitted).isEmpty();
  }

  @Test
  void aBulkSenderCannotKeepASmallAppendOutOfTheQueue() {
    offer("bulk", AppendAdmission.MAX_QUEUED_BYTES_FOR_LARGE);
    offer("more bulk", AppendAdmission.LARGE_APPEND_BYTES);
    offer("small", SMALL_BYTES);
    world.runFor(A_MOMENT);

    overloaded = false;
    world.runFor(A_MOMENT);

    assertThat(refused).containsExactly("more bulk");
    assertThat(admitted).containsExactly("bulk", "small");
  }

  @Test
  void smallAppendsAreBoundedToo() {
    for (long bytes = 0; bytes < 2 * AppendAdmission.MAX_QUEUED_BYTES; bytes += SMALL_BYTES) {
      offer("small", SMALL_BYTES);
    }
    world.runFor(A_MOMENT);

    overloaded = false;
    world.runFor(A_MOMENT);

    assertThat((long) admitted.size() * SMALL_BYTES)
        .isBetween(AppendAdmission.MAX_QUEUED_BYTES / 2, AppendAdmission.MAX_QUEUED_BYTES);
  }

  private void offer(String name, long bytes) {
    Callback<Done> done = result -> refused.add(name);
    Runnable append =
        () -> {
          admitted.add(name);
          overloaded = true;
        };
    loop.execute(() -> admission.admit(bytes, done, append));
  }
}
