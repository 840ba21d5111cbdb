package dev.keel.raft.core;

import dev.keel.common.Bytes;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** The commands of one entry, copied into one array, since the log keeps them for a long time. */
final class PackedCommands extends AbstractList<Bytes> implements RandomAccess {
  private final byte[] all;
  private final int[] ends;

  PackedCommands(List<Bytes> commands) {
    this.ends = new int[commands.size()];
    int length = 0;
    for (int i = 0; i < ends.length; i++) {
      length += commands.get(i).length();
      ends[i] = length;
    }
    this.all = new byte[length];
    for (int i = 0; i < ends.length; i++) {
      Bytes command = commands.get(i);
      System.arraycopy(command.array(), command.offset(), all, startOf(i), command.length());
    }
  }

  @Override
  public Bytes get(int index) {
    return Bytes.wrap(all, startOf(index), ends[index] - startOf(index));
  }

  @Override
  public int size() {
    return ends.length;
  }

  private int startOf(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }
}
