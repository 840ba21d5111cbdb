package dev.keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.RaftLogKey;
import dev.keel.storage.journal.RaftLogWrite;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftLogIndexTest {
  private static final RaftLogKey LOG = RaftLogKey.logOf(new VnodeId(1));
  private static final RaftLogKey FIRST_CHUNK = new RaftLogKey(LOG.group(), 1);
  private static final RaftLogKey SECOND_CHUNK = new RaftLogKey(LOG.group(), 2);

  private final RaftLogIndex index = new RaftLogIndex();

  @Test
  void aLogIsRewrittenBeforeTheChunksThatItsNextSnapshotWouldReplace() {
    write(FIRST_CHUNK, 0);
    write(SECOND_CHUNK, 0);
    write(LOG, 1);

    assertThat(index.nextToRewrite(2, 1)).containsExactly(LOG, FIRST_CHUNK);
    assertThat(index.nextToRewrite(2, 10_000)).containsExactly(LOG, FIRST_CHUNK, SECOND_CHUNK);
  }

  @Test
  void aLogIsNotRewrittenAgainForEachOfItsChunks() {
    write(FIRST_CHUNK, 0);
    write(LOG, 2);

    assertThat(index.nextToRewrite(2, 10_000)).containsExactly(FIRST_CHUNK);
  }

  private void write(RaftLogKey key, long file) {
    index.track(
        new RaftLogWrite(key, true, List.of(Bytes.wrap(new byte[1_000]))),
        new JournalFileStart(file, 0));
  }
}
