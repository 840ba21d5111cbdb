package dev.keel.lab.cluster.simulation.faults;

import static dev.keel.protocol.Invariant.check;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.harness.SimBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps to the promise's limit of one damaged disk between completed repairs. */
final class DiskDamageLimit {
  private static final Duration TIME_TO_REPORT = Duration.ofSeconds(3);

  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(500);

  private final FaultContext context;
  private final List<SimBroker> victims = new ArrayList<>();
  private final List<SimBroker> goneOffTheRoster = new ArrayList<>();
  private FaultLog.@Nullable Entry unrepaired;

  DiskDamageLimit(FaultContext context) {
    this.context = context;
  }

  boolean isRepaired() {
    return unrepaired == null && goneOffTheRoster.stream().noneMatch(this::isOnSomeRoster);
  }

  void begin(SimBroker victim) {
    check(isRepaired(), "one disk is damaged at a time");
    victims.add(victim);
    unrepaired = context.log().begin(FaultEffect.DISK, List.of(victim.toString()));
  }

  /**
   * A registration can take effect after its broker is destroyed, and after a status without that
   * broker has shown no damage. Segments may then be placed on it until it is dropped again.
   */
  void noteDestroyed(SimBroker victim) {
    if (context.brokers().stream()
        .anyMatch(other -> other.machine().isRunning() && !other.countsOn(victim))) {
      goneOffTheRoster.add(victim);
    }
  }

  private boolean isOnSomeRoster(SimBroker gone) {
    return context.brokers().stream().anyMatch(other -> other.countsOn(gone));
  }

  /** Damage is in no status until it has come to light, so the wait for its repair begins then. */
  void awaitDiscovery(BooleanSupplier hasComeToLight) {
    context.when(hasComeToLight, () -> context.world().after(TIME_TO_REPORT, this::awaitRepair));
  }

  /** A sound disk that is quarantined is rebuilt like any other, so no client would ever tell. */
  void checkNoSoundDiskWasQuarantined() {
    for (SimBroker broker : context.brokers()) {
      check(
          broker.timesQuarantined() <= Collections.frequency(victims, broker),
          "only a harmed disk is set aside");
    }
  }

  /** For the end of a run, when no further harm can follow. */
  void close() {
    if (unrepaired != null) {
      unrepaired.end();
      unrepaired = null;
    }
  }

  /** Takes the cluster's word that any one disk may be lost. */
  void awaitRepair() {
    var unused =
        context
            .cluster()
            .admin()
            .clusterStatus()
            .whenComplete(
                (status, failure) -> {
                  if (status != null && status.isServing() && status.underReplicated() == 0) {
                    context.runLog().note("the repair is complete");
                    close();
                  } else {
                    context.world().after(BETWEEN_QUESTIONS, this::awaitRepair);
                  }
                });
  }
}
