package dev.keel.broker.identity;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.UnknownFormatException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A file that holds one record, behind a checksum and a version, and is written whole.
 *
 * @param versions those that are read. The highest is written
 */
record SingleRecordFile<T>(String name, VersionRange versions, Codec<T> codec) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  SingleRecordFile(String name, int version, Codec<T> codec) {
    this(name, new VersionRange(version, version), codec);
  }

  /**
   * The record, or none if there is no such file.
   *
   * @throws DamageException if the checksum is wrong
   * @throws UnknownFormatException if it is right, and the version is another
   */
  Optional<T> read(Disk disk) {
    return disk.readAll(name).map(this::decode);
  }

  /** Like {@link #read}, but a damaged file counts as missing. */
  Optional<T> readIfIntact(Disk disk) {
    try {
      return read(disk);
    } catch (DamageException damaged) {
      return Optional.empty();
    }
  }

  /** Whether it would be read after a reboot, whatever the page cache holds now. */
  boolean isIntactOnDevice(Disk disk) {
    if (!disk.exists(name)) {
      return false;
    }
    try (DiskFile file = disk.openUncached(name)) {
      ByteBuffer room = ByteBuffer.allocate(Math.toIntExact(file.size()));
      var unused = decode(Bytes.wrap(ChunkReader.readUnchecked(file, name, 0, room).array()));
      return true;
    } catch (DamageException damaged) {
      return false;
    }
  }

  /** A power cut leaves either the old record or the new. */
  void replace(Disk disk, T value) {
    disk.replace(name, encode(value));
  }

  /** Cheaper than {@link #replace}, but a power cut may leave neither record. */
  void overwrite(Disk disk, T value) {
    Bytes contents = encode(value);
    try (DiskFile file = disk.open(name)) {
      if (file.size() == 0) {
        disk.flushDirectory();
      }
      file.write(0, contents.buffer());
      file.truncate(contents.length());
      file.flush();
    }
  }

  private Bytes encode(T value) {
    Bytes body = codec.encode(value);
    ByteBuffer file = ByteBuffer.allocate(HEADER_BYTES + body.length());
    file.putInt(0).putInt(versions.highest()).put(body.buffer());
    file.putInt(0, checksum(Bytes.wrap(file.array())));
    return Bytes.wrap(file.array());
  }

  private T decode(Bytes file) {
    ByteBuffer header = file.buffer();
    if (file.length() < HEADER_BYTES || header.getInt() != checksum(file)) {
      throw new DamageException(name, "is damaged");
    }
    int found = header.getInt();
    if (!versions.contains(found)) {
      throw new UnknownFormatException(name, found, versions);
    }
    return UnknownFormatException.whileDecoding(
        name, () -> codec.decode(file.slice(HEADER_BYTES, file.length() - HEADER_BYTES)));
  }

  private static int checksum(Bytes file) {
    var checksum = new CRC32C();
    checksum.update(file.slice(Integer.BYTES, file.length() - Integer.BYTES).buffer());
    return (int) checksum.getValue();
  }
}
