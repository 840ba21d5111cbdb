package dev.keel.cli.records;

import dev.keel.cli.terminal.ErrorReporter;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Where {@code consume} gets records, and what it does about those that it has written. */
sealed interface RecordSource {
  CompletableFuture<Page> poll(int max, Duration wait);

  CompletableFuture<Done> skipExpired();

  /** All of this page has reached standard output. */
  void written(Page page);

  void finish();

  /** Outside any group, the user keeps the cursor to resume from. */
  final class Standalone implements RecordSource {
    private final Reader reader;
    private @Nullable Cursor reached;

    Standalone(Reader reader) {
      this.reader = reader;
    }

    @Override
    public CompletableFuture<Page> poll(int max, Duration wait) {
      return reader.poll(max, wait);
    }

    @Override
    public CompletableFuture<Done> skipExpired() {
      return reader.skipExpired();
    }

    @Override
    public void written(Page page) {
      reached = page.cursor();
    }

    @Override
    public void finish() {
      if (reached != null) {
        System.err.println("To resume, use --from " + reached);
      }
    }
  }

  /** In a group, what is written is committed. */
  record InGroup(GroupConsumer member) implements RecordSource {
    @Override
    public CompletableFuture<Page> poll(int max, Duration wait) {
      return member.poll(max, wait).thenApply(given -> new Page(given.records(), given.cursor()));
    }

    @Override
    public CompletableFuture<Done> skipExpired() {
      return member.skipExpired();
    }

    @Override
    public void written(Page page) {
      try {
        if (!page.records().isEmpty()) {
          member.commit(page.cursor()).join();
        }
      } catch (CompletionException e) {
        if (!ErrorReporter.is(e, ErrorCode.UNKNOWN_MEMBER)) {
          throw e;
        }
        System.err.println(
            ErrorReporter.unwrap(e).getMessage()); // The library joins again by itself.
      }
    }

    @Override
    public void finish() {
      member.close();
    }
  }
}
