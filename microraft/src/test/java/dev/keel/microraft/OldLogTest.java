package dev.keel.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.impl.log.RaftLog;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.SnapshotEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OldLogTest {
  /** One step for each index would take months, so no busy machine can fail this. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNewReplicaInstallsASnapshotAtOnceHoweverHighItsIndex() {
    RaftLog log = RaftLog.create(2_700);
    SnapshotEntry snapshot =
        new DefaultRaftModelFactory()
            .createSnapshotEntryBuilder()
            .setIndex(1L << 56)
            .setTerm(1)
            .setSnapshotChunks(List.of())
            .build();

    log.setSnapshot(snapshot);

    assertThat(log.lastLogOrSnapshotIndex()).isEqualTo(snapshot.getIndex());
  }
}
