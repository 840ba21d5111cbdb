package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.runtime.Connection;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A handler that lets a test's thread wait for what a connection hears. */
final class RecordingHandler implements Connection.Handler {
  private final BlockingQueue<Optional<Bytes>> heard = new LinkedBlockingQueue<>();

  @Override
  public void onFrame(Bytes frame) {
    heard.add(Optional.of(frame));
  }

  @Override
  public void onClosed() {
    heard.add(Optional.empty());
  }

  Bytes nextFrame() throws InterruptedException {
    return heard.take().orElseThrow(() -> new AssertionError("The connection closed."));
  }

  void expectClose() throws InterruptedException {
    assertThat(heard.take()).isEmpty();
  }

  boolean isEmpty() {
    return heard.isEmpty();
  }
}
