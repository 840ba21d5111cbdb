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

/**
 * Passes on the first few lines of each format in a window, and sums up the rest in one line at its
 * end. So a failover of a thousand segments neither hides its cause nor blocks a loop on the log.
 */
final class StormSummarizer extends AppenderBase<ILoggingEvent> {
  static final int WINDOW_SECONDS = 5;
  static final int LINES_PER_WINDOW = 5;

  private record Kind(String logger, String format) {}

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
    // An administrative act is never left out, or a storm of harmless ones could hide it.
    if (!event.getLevel().isGreaterOrEqual(Level.INFO) || AuditLog.ACT.equals(event.getMessage())) {
      out.accept(event);
      return;
    }
    Kind kind = new Kind(event.getLoggerName(), event.getMessage());
    Window window =
        windows.merge(
            kind, new Window(1, event), (open, next) -> new Window(open.lines() + 1, event));
    if (window.lines() == 1) {
      afterWindow.execute(() -> endWindow(kind));
    }
    if (window.lines() <= LINES_PER_WINDOW) {
      out.accept(event);
    }
  }

  private synchronized void endWindow(Kind kind) {
    Window window = requireNonNull(windows.remove(kind));
    if (window.lines() > LINES_PER_WINDOW) {
      ILoggingEvent last = window.last();
      Object[] arguments = {
        window.lines() - LINES_PER_WINDOW, WINDOW_SECONDS, last.getFormattedMessage()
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
