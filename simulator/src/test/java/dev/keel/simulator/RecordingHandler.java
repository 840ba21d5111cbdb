package dev.keel.simulator;

import dev.keel.common.Bytes;
import dev.keel.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/** A handler that notes what it hears. */
final class RecordingHandler implements Connection.Handler {
  static final String CLOSED = "(closed)";

  final List<String> heard = new ArrayList<>();

  @Override
  public void onFrame(Bytes frame) {
    heard.add(frame.toUtf8());
  }

  @Override
  public void onClosed() {
    heard.add(CLOSED);
  }
}
