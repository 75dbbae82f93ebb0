package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Objects;
import org.accrete.core.memory.NativeAccess;

/** A body that was verified as it was copied into the node's own memory, and so needs no checks. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after an exception.
final class VerifiedCopy implements RunBody {
  private final MemorySegment memory;
  private final long address;
  private final long bytes;

  /** The memory must be native, and as large as the file. */
  VerifiedCopy(LineReader file, MemorySegment memory) {
    file.copyTo(memory);
    this.memory = memory;
    address = memory.address();
    bytes = file.bytes();
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public void unpack(long firstBit, int width, int count, long[] out, int at) {
    long mask = BitPacker.mask(width);
    for (int i = 0; i < count; i++) {
      out[at + i] = bitsFrom(firstBit + (long) i * width) & mask;
    }
    Reference.reachabilityFence(memory);
  }

  @Override
  public void gather(long[] bits, int count, int width) {
    for (int i = 0; i < count; i++) {
      bits[i] = bitsFrom(bits[i]);
    }
    Reference.reachabilityFence(memory);
  }

  private long bitsFrom(long bit) {
    return NativeAccess.getLong(address + Objects.checkIndex(bit >>> 3, bytes)) >>> (bit & 7);
  }
}
