package dev.keel.broker.cluster;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.KeelException;
import dev.keel.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Whose data a directory holds.
 *
 * @param boot the run that is using it
 * @param map the last that this broker adopted, or null if it has not been in a cluster yet
 */
public record Identity(DiskId disk, BrokerId broker, Boot boot, @Nullable ClusterMap map) {
  static final String FILE = "identity";
  private static final Codec<Identity> CODEC = Codec.of(Identity.class);

  /**
   * Loads the identity, or makes one in an empty directory, and durably begins a new boot. It
   * blocks, and must come before anything else puts a file there.
   *
   * @throws KeelException with a plain sentence, if the directory is not this broker's to use
   */
  public static Identity start(Disk directory, BrokerId broker, RandomGenerator random) {
    Identity last =
        directory
            .readAll(FILE)
            .map(Identity::decode)
            .orElseGet(() -> fresh(directory, broker, random));
    if (!last.broker.equals(broker)) {
      throw refusal(
          "This data directory belongs to broker %s, not %s: use that id, or another directory."
              .formatted(last.broker, broker));
    }
    var next = new Identity(last.disk, broker, bootAfter(last.boot, random), last.map);
    next.saveTo(directory);
    return next;
  }

  private static Identity fresh(Disk directory, BrokerId broker, RandomGenerator random) {
    // A crash in the very first start may have left a draft of the identity itself.
    if (!directory.list().stream().allMatch(name -> name.startsWith(FILE + "."))) {
      throw refusal(
          "This data directory holds files but no broker's identity: give an empty directory.");
    }
    return new Identity(new DiskId(random.nextLong()), broker, new Boot(0), null);
  }

  /** The high half counts starts. The low half is random, as a restored disk repeats a count. */
  private static Boot bootAfter(Boot last, RandomGenerator random) {
    long starts = (last.value() >>> Integer.SIZE) + 1;
    return new Boot((starts << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt()));
  }

  Identity with(ClusterMap newMap) {
    return new Identity(disk, broker, boot, newMap);
  }

  void saveTo(Disk directory) {
    Bytes body = CODEC.encode(this);
    var file = ByteBuffer.allocate(Integer.BYTES + body.length());
    directory.replace(FILE, Bytes.wrap(file.putInt(checksum(body)).put(body.buffer()).array()));
  }

  private static Identity decode(Bytes file) {
    if (file.length() > Integer.BYTES) {
      Bytes body = file.slice(Integer.BYTES, file.length() - Integer.BYTES);
      if (file.buffer().getInt() == checksum(body)) {
        return CODEC.decode(body);
      }
    }
    throw refusal(
        "The identity file in this data directory is damaged: start on an empty directory.");
  }

  private static int checksum(Bytes bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.buffer());
    return (int) checksum.getValue();
  }

  private static KeelException refusal(String message) {
    return KeelException.refused(ErrorCode.CONFLICT, message);
  }
}
