package dev.keel.broker.access;

import dev.keel.broker.identity.DiskIdentity;
import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.RunDirectory;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Fetches the root's revocations after a start that may have lost some. The saved list is not in
 * the journal, so neither the continuity proof nor an admission covers it. A broker that is sure of
 * its list therefore keeps the count of its revocations in the run directory too.
 */
public final class RevocationRefresh {
  private final AccessListStore accessList;
  private final RunDirectory runDirectory;
  private final String file;
  private boolean pending;
  private boolean asking;

  public RevocationRefresh(
      AccessListStore accessList, DiskIdentity identity, RunDirectory runDirectory) {
    this.accessList = accessList;
    this.runDirectory = runDirectory;
    this.file = "revocations-" + identity.disk();
    if (accessList.isEnforced()) {
      pending = !identity.isNew() && !runDirectory.read(file).equals(Optional.of(count()));
      noteCount();
      accessList.onChange(this::noteCount);
    }
  }

  public boolean isPending() {
    return pending;
  }

  public void runRound(Consumer<Callback<AccessList.Update>> askRoot, Runnable refreshed) {
    if (pending && !asking) {
      asking = true;
      askRoot.accept(
          Callback.of(
              update -> {
                accessList.merge(update);
                pending = false;
                noteCount();
                refreshed.run();
              },
              failure -> asking = false));
    }
  }

  private void noteCount() {
    if (pending) {
      runDirectory.delete(file);
    } else {
      runDirectory.write(file, count());
    }
  }

  private Bytes count() {
    long revoked = accessList.current().version().revoked();
    return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(revoked).array());
  }
}
