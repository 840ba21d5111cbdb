package dev.keel.storage.sorted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.runtime.DiskFile;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.CopyVersionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SortedFileReaderTest {
  private final Machine machine = new World(1).addMachine("broker");

  @Test
  void aRetainedJournalFileThatCannotBeOpenedLeavesNothingOpenAndIsNotTakenForDamage() {
    var writer =
        SortedFileWriter.create(
            machine.disk(), StorageSettings.TINY.sorted(), 1, ByteBuffer.allocate(100));
    writer.addWritten(new IndexEntry(CopyVersionId.LOWEST, 1, 0, 0, 100, OptionalInt.of(0)));
    RetainedJournalFile retainedFile = new RetainedJournalFile(0, 100);
    SortedFile sorted =
        writer.finish(0, new AppendSpan(0, 1), Optional.of(retainedFile)).orElseThrow();
    Function<String, DiskFile> open =
        name -> {
          if (name.equals(retainedFile.name())) {
            throw new UncheckedIOException(new IOException("Too many open files"));
          }
          return machine.disk().open(name);
        };

    assertThatThrownBy(
            () -> {
              try (var file = new SortedFileReader(open, sorted.number(), damage -> {})) {
                file.blocks(sorted.runs().getFirst()).batches();
              }
            })
        .hasMessageContaining("Too many open files");
    assertThat(machine.openFiles()).isZero();
  }
}
