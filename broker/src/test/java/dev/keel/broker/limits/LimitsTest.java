package dev.keel.broker.limits;

import dev.keel.protocol.wire.RequestTimeouts;
import dev.keel.raft.core.RaftTimings;
import dev.keel.storage.space.DiskFullRetries;
import java.lang.invoke.MethodHandles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compiler inlines numeric constants, so using one need not run its class's checks. */
class LimitsTest {
  @ParameterizedTest
  @ValueSource(
      classes = {
        DiskFullRetries.class,
        GateTimings.class,
        LoadReportTimings.class,
        MessageSizes.class,
        RaftTimings.class,
        RequestTimeouts.class,
        RequestWaits.class
      })
  void theRelationsHold(Class<?> limits) throws IllegalAccessException {
    MethodHandles.lookup().ensureInitialized(limits);
  }
}
