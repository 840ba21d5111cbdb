package dev.keel.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.space.ReservedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The storage engine with tiny sizes, on one simulated machine. */
final class StorageFixture {
  final World world;
  final Machine machine;
  private final StorageSettings settings;
  private UnaryOperator<Disk> faults = UnaryOperator.identity();
  private boolean reserving;
  private @Nullable Running running;

  private record Running(Storage storage, Loop control, Loop data) {}

  StorageFixture(long seed) {
    this(seed, StorageSettings.TINY);
  }

  StorageFixture(long seed, StorageSettings settings) {
    this.settings = settings;
    world = new World(seed);
    machine = world.addMachine("broker");
  }

  /** A fixture that never scrubs, so that only reads and compactions find damage. */
  static StorageFixture unscrubbed(long seed) {
    return new StorageFixture(seed, StorageSettings.TINY.withScrubBytesPerSecond(1));
  }

  static SegmentId segment(long topic, long number) {
    return new SegmentId(new TopicId(topic), number);
  }

  /** Begins to recover, on a loop so that it takes time and a crash can cut it short. */
  void boot() {
    running = null;
    Host host = machine.start();
    Loop main = host.newLoop("main");
    Loop control = host.newLoop("control");
    Loop data = host.newLoop("data");
    main.execute(
        () -> {
          Disk device = faults.apply(machine.disk());
          Disk disk = reserving ? new ReservedDisk(device, main, settings.headroomBytes()) : device;
          var storage = Storage.open(host, disk, control, data, settings, units -> {});
          if (disk instanceof ReservedDisk reserved) {
            reserved.reserveFor(storage.metadataHeadroom(), storage.sortingReserve());
          }
          main.execute(() -> running = new Running(storage, control, data));
        });
  }

  /** Keeps a reserve from the next start on, as a broker does. */
  StorageFixture reserving() {
    reserving = true;
    return this;
  }

  /** Puts something between storage and the disk, from the next start on. */
  StorageFixture through(UnaryOperator<Disk> faulty) {
    faults = faulty;
    return this;
  }

  /** Lets someone else take all that is left of the device. */
  void fillToTheLastByte() {
    machine.drive().limitTo(machine.drive().usedBytes());
  }

  StorageFixture start() {
    boot();
    world.runUntil(() -> running != null);
    return this;
  }

  void cutPowerAndRestart() {
    machine.cutPower();
    start();
  }

  SegmentStore segments() {
    return requireNonNull(running).storage().segments();
  }

  RaftLogStore raftLogs() {
    return requireNonNull(running).storage().raftLogs();
  }

  Loop control() {
    return requireNonNull(running).control();
  }

  Loop data() {
    return requireNonNull(running).data();
  }

  /** Appends one record, timestamped with its position. */
  Batch append(SegmentId segment, int bytes) {
    long position = segments().end(segment);
    var batch = new Batch(position, 1, position, new ProducerId(7), position, randomBytes(bytes));
    segments().append(segment, batch);
    return batch;
  }

  /**
   * Appends to each segment in turn, flushing after each round, and returns the first's batches.
   */
  List<Batch> fill(List<SegmentId> segments, int rounds, int bytes) {
    List<Batch> first = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      first.add(segments.stream().map(segment -> append(segment, bytes)).toList().getFirst());
      flush();
    }
    return first;
  }

  /**
   * Repairs a damaged copy as a replica does, with {@code batches} in place of the other replicas.
   */
  void repair(SegmentId segment, List<Batch> batches) {
    batches.stream()
        .filter(batch -> batch.position() >= segments().end(segment))
        .forEach(batch -> segments().append(segment, batch));
    flush();
  }

  /** Checks that damage to a file is never served, and that repair gets rid of it. */
  void assertRepairs(String file, Map<SegmentId, List<Batch>> written) {
    written.forEach(
        (segment, batches) -> {
          List<Batch> served = readOn(segment, 0);
          assertThat(served).isEqualTo(batches.subList(0, served.size()));
          repair(segment, batches);
        });
    idle();
    assertThat(machine.disk().list()).doesNotContain(file);
    written.forEach((segment, batches) -> assertThat(readOn(segment, 0)).isEqualTo(batches));
  }

  boolean isDamaged(SegmentId segment) {
    return segments().damagedEnd(segment).isPresent();
  }

  /** A slice of a larger array, as bytes from the network are. */
  Bytes randomBytes(int length) {
    byte[] frame = new byte[length + 3];
    world.random().nextBytes(frame);
    return Bytes.wrap(frame, 2, length);
  }

  void flush() {
    var pending = new AtomicInteger(2);
    segments().afterFlush(pending::decrementAndGet);
    raftLogs().afterFlush(pending::decrementAndGet);
    world.runUntil(() -> pending.get() == 0);
  }

  /** Gives the background work time to finish. */
  void idle() {
    world.runFor(StorageSettings.TINY.sortPeriod().multipliedBy(6));
  }

  Result<List<Batch>> read(SegmentId segment, long from) {
    List<Result<List<Batch>>> results = new ArrayList<>();
    segments().read(segment, from, Long.MAX_VALUE, 1 << 20, results::add);
    world.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Reads on until a read fails, as it does at the end. */
  List<Batch> readOn(SegmentId segment, long from) {
    List<Batch> all = new ArrayList<>();
    while (read(segment, all.isEmpty() ? from : all.getLast().end())
        instanceof Result.Ok<List<Batch>>(var batches)) {
      all.addAll(batches);
    }
    return all;
  }

  List<String> files(FileKind kind) {
    return kind.numbers(machine.disk()).stream().map(kind::fileName).toList();
  }

  long diskBytes() {
    return machine.disk().list().stream().mapToLong(name -> contents(name).length()).sum();
  }

  Bytes contents(String name) {
    return machine.disk().readAll(name).orElseThrow();
  }

  /** Flips a bit in the first file of that kind that holds {@code bytes}, and returns its name. */
  String flipBitOf(Bytes bytes, FileKind kind) {
    for (String name : files(kind)) {
      Bytes contents = contents(name);
      for (int offset = 0; offset + bytes.length() <= contents.length(); offset++) {
        if (contents.slice(offset, bytes.length()).equals(bytes)) {
          flipBit(name, offset);
          return name;
        }
      }
    }
    throw new AssertionError("No file holds those bytes.");
  }

  void lose(String name) {
    machine.disk().delete(name);
    machine.disk().flushDirectory();
  }

  void putBack(String name, Bytes contents) {
    try (DiskFile file = machine.disk().open(name)) {
      file.write(0, contents.buffer());
      file.flush();
    }
  }

  void flipBit(String name, int offset) {
    machine.drive().flipBit(name, offset);
  }
}
