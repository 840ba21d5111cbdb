package dev.keel.broker.identity;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.ContinuityProof;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.runtime.RunDirectory;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The continuity proofs in a broker's run directory: its own, and those of stopped peers. */
public final class ProofStore {
  private static final int BYTES = 3 * Long.BYTES;

  private final RunDirectory directory;

  public ProofStore(RunDirectory directory) {
    this.directory = directory;
  }

  public void put(ContinuityProof proof) {
    ByteBuffer contents =
        ByteBuffer.allocate(BYTES)
            .putLong(proof.tenure().value())
            .putLong(proof.flushed().boot().value())
            .putLong(proof.flushed().units());
    directory.write(nameOf(proof.flushed().disk()), Bytes.wrap(contents.array()));
  }

  /** Gives up the only copy. */
  public Optional<ContinuityProof> take(DiskId disk) {
    Optional<ContinuityProof> proof = find(disk);
    directory.delete(nameOf(disk));
    return proof;
  }

  Optional<ContinuityProof> find(DiskId disk) {
    return directory
        .read(nameOf(disk))
        .filter(contents -> contents.length() == BYTES)
        .map(Bytes::buffer)
        .map(
            in ->
                new ContinuityProof(
                    new Tenure(in.getLong()),
                    new FlushWatermark(disk, new Boot(in.getLong()), in.getLong())));
  }

  private static String nameOf(DiskId disk) {
    return "proof-" + disk;
  }
}
