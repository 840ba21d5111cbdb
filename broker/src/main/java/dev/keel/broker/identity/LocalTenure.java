package dev.keel.broker.identity;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ContinuityProof;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.journal.FlushProgress;
import dev.keel.storage.space.DiskFullRetries;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This disk's {@link Tenure}, and the {@link ContinuityProof} of it. A start continues the last
 * tenure if it has that proof and the disk bears it out, and otherwise begins the next. Any thread
 * may make it, and it then belongs to the control loop.
 *
 * <p>The proof is rewritten after each fsync of the journal, before any writer hears of it. So it
 * covers every vote, fence and record that this disk has answered for.
 */
public final class LocalTenure {
  private static final Logger LOG = LoggerFactory.getLogger(LocalTenure.class);

  /**
   * It proves nothing, since a snapshot has it too.
   *
   * @param holder the peer that was last asked to keep the proof
   * @param lostBefore boots whose writes the disk had lost before this tenure, and whose counts do
   *     not show that
   */
  private record Saved(Tenure tenure, @Nullable BrokerId holder, List<Boot> lostBefore) {
    boolean isAfter(Boot lost) {
      return tenure.beganAfter(lost) || lostBefore.contains(lost);
    }
  }

  private static final SingleRecordFile<Saved> FILE =
      new SingleRecordFile<>("tenure", 1, Codec.of(Saved.class));

  private final DiskIdentity identity;
  private final Disk disk;
  private final ProofStore proofs;
  private final FlushProgress journal;
  private final Loop loop;
  private final Loop diskLoop;
  private final Set<Boot> lostBoots = new LinkedHashSet<>();
  private Saved saved;
  private @Nullable Tenure current;
  private boolean continued;
  private boolean knownToBeBehind;

  /** Blocks, to read the last tenure. {@code diskLoop} may block too. */
  public LocalTenure(
      DiskIdentity identity,
      Disk disk,
      ProofStore proofs,
      FlushProgress journal,
      Loop control,
      Loop diskLoop) {
    this.identity = identity;
    this.disk = disk;
    this.proofs = proofs;
    this.journal = journal;
    this.loop = control;
    this.diskLoop = diskLoop;
    this.saved = FILE.readIfIntact(disk).orElse(new Saved(Tenure.FIRST, null, List.of()));
    lostBoots.addAll(saved.lostBefore());
  }

  public ProofStore proofs() {
    return proofs;
  }

  /** The peer that should have the proof, unless this machine has it. */
  public Optional<BrokerId> holder() {
    return Optional.ofNullable(saved.holder()).filter(peer -> ownProof().isEmpty());
  }

  /** Settles the tenure, by the proof that is now in the run directory. */
  public void settle(Consumer<Tenure> settled) {
    check(current == null, "a boot has one tenure");
    continued = identity.isNew() || (!knownToBeBehind && isUnbroken());
    Tenure tenure =
        continued ? saved.tenure() : saved.tenure().nextAt(identity.boot(), loop.random());
    current = tenure;
    journal.watch(
        units -> proofs.put(proofOf(tenure, units)),
        () -> loop.execute(() -> save(tenure, null, () -> settled.accept(tenure))));
  }

  /** Tells the next start where to ask for the proof. */
  public void noteHolder(BrokerId holder, Runnable noted) {
    save(saved.tenure(), holder, noted);
  }

  /** Stops the journal, so that the proof stays true, and gives up the only copy of it. */
  public void surrender(Consumer<Optional<ContinuityProof>> done) {
    journal.stop(
        () -> {
          Optional<ContinuityProof> proof = proofs.take(identity.disk());
          loop.execute(() -> done.accept(proof));
        });
  }

  /** Voids the proof, so that the next start begins a tenure after {@code later}. */
  public void yieldTo(Tenure later, Runnable done) {
    check(current != null && later.isAfter(current), "only a later tenure supersedes this one");
    if (later.isAfter(saved.tenure())) {
      save(later, null, done);
    }
  }

  /**
   * A peer has seen this disk flush more in these boots. Unless that was before its tenure, any
   * proof may have been put back with it.
   *
   * @return whether this boot has already gone by a proof, and will {@code restart} without it
   */
  public boolean distrustProof(List<Boot> lost, Runnable restart) {
    if (lost.stream().allMatch(saved::isAfter)) {
      return false;
    }
    lostBoots.addAll(lost);
    if (continued && !knownToBeBehind) {
      yieldTo(saved.tenure().next(loop.random()), restart);
    } else if (current != null) {
      save(saved.tenure(), saved.holder(), () -> {});
    }
    knownToBeBehind = true;
    return continued;
  }

  private boolean isUnbroken() {
    Optional<ContinuityProof> proof = ownProof();
    if (proof.isEmpty()) {
      Mark.START_WITHOUT_PROOF.reach();
      LOG.info(
          "This start has no continuity proof, as after a power cut or a restore. The broker's replicas count again once their peers have admitted them.");
      return false;
    }
    if (identity.isBehind(proof.get().flushed())) {
      Mark.DISK_BEHIND_ITS_PROOF.reach();
      LOG.warn(
          "This data directory lacks writes that were flushed on this machine, so its continuity proof is void. The broker's replicas count again once their peers have admitted them.");
      return false;
    }
    return true;
  }

  private Optional<ContinuityProof> ownProof() {
    return proofs.find(identity.disk()).filter(proof -> proof.tenure().equals(saved.tenure()));
  }

  private ContinuityProof proofOf(Tenure tenure, long units) {
    return new ContinuityProof(tenure, new FlushWatermark(identity.disk(), identity.boot(), units));
  }

  private void save(Tenure tenure, @Nullable BrokerId holder, Runnable done) {
    lostBoots.removeIf(tenure::beganAfter);
    var next = new Saved(tenure, holder, List.copyOf(lostBoots));
    if (next.equals(saved)) {
      done.run();
    } else {
      saved = next;
      write(done);
    }
  }

  private void write(Runnable done) {
    Saved latest = saved;
    diskLoop.execute(
        () -> {
          try {
            FILE.replace(disk, latest);
            loop.execute(done);
          } catch (DiskFullException full) {
            loop.execute(() -> loop.schedule(DiskFullRetries.WRITE, () -> write(done)));
          }
        });
  }
}
