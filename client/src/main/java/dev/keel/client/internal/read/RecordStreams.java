package dev.keel.client.internal.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's open {@link RecordStream}s, by stream number. It routes incoming batches to them. */
public final class RecordStreams implements ConnectionPool.Listener {
  private static final int SHARED_BYTES = 128 << 20;
  private static final Duration OVER_QUOTA_HOLDS = Duration.ofSeconds(3);

  private final ClientSession session;
  private final ReadAhead.Shared readAhead = new ReadAhead.Shared();

  /** The low bits of a stream's number are its slot, so a look-up is one array access. */
  private @Nullable RecordStream[] slots = new RecordStream[8];

  private int count;
  private long lastNumber;
  private long overQuotaUntilNanos;

  public RecordStreams(ClientSession session) {
    this.session = session;
    this.overQuotaUntilNanos = session.loop().nanoTime();
    session.connections().listen(this);
  }

  /** How far a new stream may run ahead of its application: the less, the more there are. */
  int shareBytes() {
    return SHARED_BYTES / (count + 1);
  }

  ReadAhead.Shared readAhead() {
    return readAhead;
  }

  Failure explainSilence() {
    return session.loop().nanoTime() - overQuotaUntilNanos < 0
        ? Failure.POLL_OVER_QUOTA
        : RecordStream.SOURCE_UNREACHABLE;
  }

  long add(RecordStream recordStream) {
    if (2 * ++count > slots.length) {
      List<RecordStream> all = all().toList();
      slots = new RecordStream[2 * slots.length];
      all.forEach(each -> slots[slotOf(each.number())] = each);
    }
    do {
      lastNumber++;
    } while (slots[slotOf(lastNumber)] != null);
    slots[slotOf(lastNumber)] = recordStream;
    session.connections().watch(recordStream.source());
    return lastNumber;
  }

  void remove(long number) {
    session.connections().unwatch(requireNonNull(slots[slotOf(number)]).source());
    slots[slotOf(number)] = null;
    count--;
  }

  @Override
  public void hear(DiskId peer, Notice notice) {
    switch (notice) {
      case Notice.Deliver delivery ->
          ifOpen(delivery.stream(), recordStream -> recordStream.receive(delivery));
      case Notice.End(long stream, Failure failure) -> {
        if (failure != null && failure.redirect() != null) {
          session.router().learn(failure.redirect());
        }
        ifOpen(stream, recordStream -> recordStream.end(failure));
      }
      case Notice.OverQuota() ->
          overQuotaUntilNanos = session.loop().nanoTime() + OVER_QUOTA_HOLDS.toNanos();
      default -> {}
    }
  }

  private void ifOpen(long number, Consumer<RecordStream> action) {
    RecordStream recordStream = slots[slotOf(number)];
    if (recordStream != null && recordStream.number() == number) {
      action.accept(recordStream);
    }
  }

  @Override
  public void down(DiskId peer) {
    List<RecordStream> cut =
        all().filter(recordStream -> recordStream.source().equals(peer)).toList();
    cut.forEach(recordStream -> recordStream.end(RecordStream.SOURCE_UNREACHABLE));
  }

  private Stream<RecordStream> all() {
    return Arrays.stream(slots).filter(Objects::nonNull);
  }

  private int slotOf(long number) {
    return (int) number & (slots.length - 1);
  }
}
