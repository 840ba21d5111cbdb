package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.runtime.MachineFile;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeLimitedFileTest {
  private final CompletableFuture<Boolean> entered = new CompletableFuture<>();
  private final CompletableFuture<Boolean> thawed = new CompletableFuture<>();
  private final BlockingQueue<String> written = new LinkedBlockingQueue<>();

  @Test
  void aWriteIsDoneWhenItReturns() {
    MachineFile file = limitedTo(Duration.ofHours(1));
    thawed.complete(true);

    file.write(Bytes.utf8("1"));

    assertThat(written).containsExactly("1");
    assertThat(file.read()).contains(Bytes.utf8("old"));
  }

  @Test
  void aHungVolumeHoldsUpNoWriterAndGetsTheLatestContentsAfterwards() throws InterruptedException {
    MachineFile file = limitedTo(Duration.ofMillis(1));

    file.write(Bytes.utf8("1"));
    entered.join();
    file.write(Bytes.utf8("2"));
    file.write(Bytes.utf8("3"));
    thawed.complete(true);

    assertThat(written.take()).isEqualTo("1");
    assertThat(written.take()).isEqualTo("3");
  }

  @Test
  void aFileOnAHungVolumeCountsAsMissing() {
    assertThat(limitedTo(Duration.ofMillis(1)).read()).isEmpty();
    thawed.complete(true);
  }

  private MachineFile limitedTo(Duration limit) {
    return new TimeLimitedFile(new FrozenFile(), new DaemonThreadFactory("file"), limit, limit);
  }

  private final class FrozenFile implements MachineFile {
    @Override
    public Optional<Bytes> read() {
      thawed.join();
      return Optional.of(Bytes.utf8("old"));
    }

    @Override
    public void write(Bytes contents) {
      entered.complete(true);
      thawed.join();
      written.add(contents.toUtf8());
    }

    @Override
    public String path() {
      return "frozen";
    }
  }
}
