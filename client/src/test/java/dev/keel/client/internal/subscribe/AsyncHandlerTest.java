package dev.keel.client.internal.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.common.Bytes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AsyncHandlerTest {
  @Test
  void aPlainThrowableFailsTheAttempt() {
    var record =
        new ReadRecord("arrivals", new RecordId(1, 1, 1), 0, Bytes.EMPTY, Bytes.EMPTY, Map.of());
    var handler = AsyncHandler.of(any -> throwUndeclared(new Throwable()), Runnable::run);

    assertThat(handler.begin(record)).isCompletedExceptionally();
  }

  /** As Kotlin and Scala may. */
  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUndeclared(Throwable thrown) throws T {
    throw (T) thrown;
  }
}
