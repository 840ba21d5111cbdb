package dev.keel.simulator.testing;

import static dev.keel.protocol.Mark.SEAL_FILLS_A_SHORTER_COPY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class ReachesTest {
  private static final String RUN_SAMPLES = "keel.samples";

  @Test
  void onlyTheTestsThatMissTheirMarksFail() {
    var listener = new SummaryGeneratingListener();

    LauncherFactory.create()
        .execute(
            request()
                .selectors(selectClass(Samples.class))
                .configurationParameter(RUN_SAMPLES, "true")
                .build(),
            listener);

    assertThat(listener.getSummary().getFailures())
        .map(failure -> messageOf(failure.getException()).replaceFirst(", so .*", ""))
        .containsExactlyInAnyOrder(
            "onlyInItsSetUp never reached [SEAL_FILLS_A_SHORTER_COPY]",
            "onAnotherThread never reached [SEAL_FILLS_A_SHORTER_COPY]",
            "inOneCaseWhereAllMust never reached [SEAL_FILLS_A_SHORTER_COPY]",
            "inNoCaseWhereOneMust never reached [SEAL_FILLS_A_SHORTER_COPY]");
  }

  private static String messageOf(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? String.valueOf(failure.getMessage()) : messageOf(cause);
  }

  /** Each is named for where it reaches its mark. */
  @EnabledIf("areAskedFor")
  static class Samples {
    static boolean areAskedFor(ExtensionContext context) {
      return context.getConfigurationParameter(RUN_SAMPLES).isPresent();
    }

    @BeforeEach
    void reach() {
      SEAL_FILLS_A_SHORTER_COPY.reach();
    }

    @Test
    @Reaches(SEAL_FILLS_A_SHORTER_COPY)
    void inItsMethod() {
      reach();
    }

    @Test
    @Reaches(SEAL_FILLS_A_SHORTER_COPY)
    void onlyInItsSetUp() {}

    @Test
    @Reaches(SEAL_FILLS_A_SHORTER_COPY)
    void onAnotherThread() {
      CompletableFuture.runAsync(this::reach, task -> new Thread(task).start()).join();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Reaches(SEAL_FILLS_A_SHORTER_COPY)
    void inOneCaseWhereAllMust(boolean reaches) {
      reachIf(reaches);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true, false})
    @Reaches(inSomeCase = SEAL_FILLS_A_SHORTER_COPY)
    void inOneCaseWhereOneMust(boolean reaches) {
      reachIf(reaches);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, false})
    @Reaches(inSomeCase = SEAL_FILLS_A_SHORTER_COPY)
    void inNoCaseWhereOneMust(boolean reaches) {
      reachIf(reaches);
    }

    private void reachIf(boolean reaches) {
      if (reaches) {
        reach();
      }
    }
  }
}
