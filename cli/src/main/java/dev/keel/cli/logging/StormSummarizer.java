package dev.keel.cli.logging;

import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.keel.runtime.access.AuditLog;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the first few lines of each format in a window, and sums up the rest in one line at its
 * end. So a failover of a thousand segments neither hides its cause nor blocks a loop on the log.
 */
final class StormSummarizer extends AppenderBase<ILoggingEvent> {
  static final int WINDOW_SECONDS = 5;
  static final int LINES_PER_WINDOW = 5;

  /** For each token's administrative acts, which matter one by one. No token can hide another's. */
  static final int ACTS_PER_WINDOW = 500;

  private record Kind(String logger, String format, @Nullable Object token) {
    static Kind of(ILoggingEvent event) {
      Object token = AuditLog.ACT.equals(event.getMessage()) ? event.getArgumentArray()[0] : null;
      return new Kind(event.getLoggerName(), event.getMessage(), token);
    }

    int limit() {
      return token == null ? LINES_PER_WINDOW : ACTS_PER_WINDOW;
    }
  }

  private record Window(int lines, ILoggingEvent last) {}

  private final LoggerContext loggers;
  private final Consumer<ILoggingEvent> out;
  private final Executor afterWindow;
  private final Map<Kind, Window> windows = new HashMap<>();

  StormSummarizer(LoggerContext loggers, Consumer<ILoggingEvent> out, Executor afterWindow) {
    this.loggers = loggers;
    setContext(loggers);
    this.out = out;
    this.afterWindow = afterWindow;
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    // Whoever asks for DEBUG wants every line.
    if (!event.getLevel().isGreaterOrEqual(Level.INFO)) {
      out.accept(event);
      return;
    }
    Kind kind = Kind.of(event);
    Window window =
        windows.merge(
            kind, new Window(1, event), (open, next) -> new Window(open.lines() + 1, event));
    if (window.lines() == 1) {
      afterWindow.execute(() -> endWindow(kind));
    }
    if (window.lines() <= kind.limit()) {
      out.accept(event);
    }
  }

  private synchronized void endWindow(Kind kind) {
    Window window = requireNonNull(windows.remove(kind));
    if (window.lines() > kind.limit()) {
      ILoggingEvent last = window.last();
      Object[] arguments = {
        window.lines() - kind.limit(), WINDOW_SECONDS, last.getFormattedMessage()
      };
      out.accept(
          new LoggingEvent(
              null,
              loggers.getLogger(last.getLoggerName()),
              last.getLevel(),
              "{} more in {} s, of which the last: {}",
              null,
              arguments));
    }
  }
}
