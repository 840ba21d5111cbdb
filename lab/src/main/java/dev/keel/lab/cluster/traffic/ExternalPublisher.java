package dev.keel.lab.cluster.traffic;

import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A way to publish other than the library, such as HTTP. Its failures are Keel's. */
public interface ExternalPublisher {
  /** What makes it harmless to send the same records again. */
  record Numbering(String producer, long sequence) {}

  CompletableFuture<Done> post(
      String topic, List<NewRecord> records, @Nullable Numbering numbering);
}
