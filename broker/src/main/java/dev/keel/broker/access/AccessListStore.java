package dev.keel.broker.access;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.identity.AccessListFile;
import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.Authenticator;
import dev.keel.storage.space.DiskFullRetries;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This broker's copy of the list of access tokens, on the control loop. A change takes effect
 * before it is saved, so that a slow or full disk delays no revocation.
 */
public final class AccessListStore {
  /** How long a broker that starts waits for a peer's list, before it relies on its own. */
  private static final Duration PEER_WAIT = Duration.ofSeconds(2);

  private static final Duration SAVE_POLL_PERIOD = Duration.ofMillis(10);

  private final Authenticator authenticator;
  private final Loop loop;
  private final Disk disk;
  private final Loop diskLoop;
  private final AtomicReference<@Nullable AccessList> unsaved = new AtomicReference<>();
  private final UnconfirmedRevocations unconfirmed;
  private Runnable onChange = () -> {};
  private AccessList current;
  private AccessList.Version version;

  /** False while the list is the saved one, which may lack the revocations of a long absence. */
  private boolean inUse;

  /** Reads the saved list, so it may block. */
  public AccessListStore(Authenticator authenticator, Loop loop, Disk disk, Loop diskLoop) {
    this.authenticator = authenticator;
    this.loop = loop;
    this.disk = disk;
    this.diskLoop = diskLoop;
    this.current = AccessListFile.read(disk);
    this.version = current.version();
    this.inUse = version.equals(AccessList.Version.NONE);
    this.unconfirmed = new UnconfirmedRevocations(authenticator, loop);
    // The process may have run with another disk, which it has quarantined.
    authenticator.update(AccessList.EMPTY);
    authenticator.suspend(new BitSet());
    if (!inUse) {
      loop.execute(() -> loop.schedule(PEER_WAIT, this::beginUse));
    }
  }

  void onChange(Runnable listener) {
    onChange = listener;
  }

  public boolean isEnforced() {
    return authenticator.isEnabled();
  }

  public @Nullable AccessSecret peerSecret() {
    return authenticator.peerSecret();
  }

  public AccessList current() {
    return current;
  }

  /** Runs {@code then} once the list is on disk. */
  public void afterSave(Runnable then) {
    if (unsaved.get() == null) {
      then.run();
    } else {
      loop.schedule(SAVE_POLL_PERIOD, () -> afterSave(then));
    }
  }

  /** What to gossip: null while there has been no token. */
  public AccessList.@Nullable Version version() {
    return version.equals(AccessList.Version.NONE) ? null : version;
  }

  /** Notes the version of a peer's list, and says whether that has something to fetch. */
  public boolean compareWith(AccessList.@Nullable Version peer) {
    if (peer != null && peer.revoked() == version.revoked() && !version.lacksRevocationsOf(peer)) {
      beginUse();
    }
    return peer != null && version.lacksSomeOf(peer);
  }

  /** What to send a peer whose list has that version, or null if it lacks nothing. */
  public AccessList.@Nullable Update updateFor(AccessList.@Nullable Version peer) {
    AccessList.Version theirs = peer == null ? AccessList.Version.NONE : peer;
    return theirs.lacksSomeOf(version) ? current.pageAfter(theirs.created()) : null;
  }

  /** Takes in what the root group has committed, from its own replica or from a peer. */
  public void merge(AccessList.Update update) {
    AccessList merged = current.merge(update);
    if (version.lacksSomeOf(merged.version())) {
      current = merged;
      version = merged.version();
      onChange.run();
      if (inUse) {
        authenticator.update(merged);
      }
      if (unsaved.getAndSet(merged) == null) {
        diskLoop.execute(this::save);
      }
    }
  }

  /** Takes only the revocations of an update, and those only as {@link UnconfirmedRevocations}. */
  public void suspend(
      MemberState sender, AccessList.Update update, Consumer<Callback<AccessList.Update>> askRoot) {
    if (!update.revoked().equals(current.revoked())) {
      unconfirmed.hear(sender, update.revoked(), askRoot);
    }
  }

  private void beginUse() {
    if (!inUse) {
      inUse = true;
      authenticator.update(current);
    }
  }

  /** Writes only the latest list, however many changes came while the last was being written. */
  private void save() {
    AccessList list = requireNonNull(unsaved.get());
    try {
      AccessListFile.replace(disk, list);
    } catch (DiskFullException full) {
      diskLoop.schedule(DiskFullRetries.WRITE, this::save);
      return;
    }
    // In a task of its own, which on the simulator too begins only once the flush has ended.
    diskLoop.execute(
        () -> {
          if (!unsaved.compareAndSet(list, null)) {
            save();
          }
        });
  }
}
