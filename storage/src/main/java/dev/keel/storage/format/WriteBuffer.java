package dev.keel.storage.format;

import static dev.keel.protocol.Invariant.check;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32C;

/**
 * An append-only off-heap buffer, from which the oldest bytes are released. Its pages are allocated
 * on demand and reused, so it makes no garbage. A byte's address is the number of bytes appended
 * before it.
 *
 * <p>One loop writes and releases. Another may read the addresses that it has been sent in a
 * message, for as long as the writer is known not to release them.
 */
public final class WriteBuffer {
  private final int pageBytes;
  private final int pageShift;

  private final Deque<ByteBuffer> spare = new ArrayDeque<>();

  /** A ring, whose length is a power of two. It is replaced when it is too short. */
  private volatile ByteBuffer[] pages = new ByteBuffer[2];

  private long firstPage;
  private long end;

  /** How many spare pages have not been needed since the last were dropped. */
  private int idlePages;

  public WriteBuffer(int pageBytes) {
    check(Integer.bitCount(pageBytes) == 1, "a page's size is a power of two");
    this.pageBytes = pageBytes;
    this.pageShift = Integer.numberOfTrailingZeros(pageBytes);
  }

  public long end() {
    return end;
  }

  public void put(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, restOfPage(end));
      pageAtEnd().put(within(end), bytes, offset + done, part);
      end += part;
      done += part;
    }
  }

  /** Only for a buffer that holds nothing but longs, so that none lies across two pages. */
  public void putLong(long value) {
    pageAtEnd().putLong(within(end), value);
    end += Long.BYTES;
  }

  public long getLong(long address) {
    return page(address).getLong(within(address));
  }

  /** A few bytes, to be read at once. */
  public ByteBuffer view(long address, int length) {
    return length <= restOfPage(address)
        ? page(address).slice(within(address), length)
        : ByteBuffer.wrap(copy(address, length));
  }

  public byte[] copy(long address, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      long at = address + done;
      int part = Math.min(length - done, restOfPage(at));
      page(at).get(within(at), bytes, done, part);
      done += part;
    }
    return bytes;
  }

  public void copyTo(ChunkWriter out, long address, int length) {
    for (int done = 0; done < length; ) {
      long at = address + done;
      int part = Math.min(length - done, restOfPage(at));
      out.put(page(at), within(at), part);
      done += part;
    }
  }

  public void copyTo(ByteBuffer out, long address, int length) {
    for (int done = 0; done < length; ) {
      long at = address + done;
      int part = Math.min(length - done, restOfPage(at));
      out.put(out.position(), page(at), within(at), part).position(out.position() + part);
      done += part;
    }
  }

  public int checksum(long address, int length) {
    CRC32C checksum = new CRC32C();
    for (int done = 0; done < length; ) {
      long at = address + done;
      int part = Math.min(length - done, restOfPage(at));
      checksum.update(view(at, part));
      done += part;
    }
    return (int) checksum.getValue();
  }

  public void releaseBelow(long address) {
    for (; firstPage < address >> pageShift; firstPage++) {
      ByteBuffer[] ring = pages;
      spare.push(ring[slot(ring, firstPage)]);
      ring[slot(ring, firstPage)] = null;
    }
  }

  /**
   * Leaves to the garbage collector the spare pages that have not been needed since the last call.
   */
  public void dropIdlePages() {
    for (int dropped = 0; dropped < idlePages; dropped++) {
      spare.removeLast();
    }
    idlePages = spare.size();
  }

  int sparePages() {
    return spare.size();
  }

  private ByteBuffer pageAtEnd() {
    if (within(end) == 0) {
      long number = end >> pageShift;
      ByteBuffer[] ring = number - firstPage < pages.length ? pages : grownRing();
      ring[slot(ring, number)] =
          spare.isEmpty() ? ByteBuffer.allocateDirect(pageBytes) : spare.pop();
      idlePages = Math.min(idlePages, spare.size());
      pages = ring;
    }
    return page(end);
  }

  private ByteBuffer[] grownRing() {
    ByteBuffer[] ring = pages;
    ByteBuffer[] longer = new ByteBuffer[2 * ring.length];
    for (long number = firstPage; number < firstPage + ring.length; number++) {
      longer[slot(longer, number)] = ring[slot(ring, number)];
    }
    return longer;
  }

  private ByteBuffer page(long address) {
    ByteBuffer[] ring = pages;
    return ring[slot(ring, address >> pageShift)];
  }

  private int within(long address) {
    return (int) address & (pageBytes - 1);
  }

  private int restOfPage(long address) {
    return pageBytes - within(address);
  }

  private static int slot(ByteBuffer[] ring, long pageNumber) {
    return (int) pageNumber & (ring.length - 1);
  }
}
