package org.accrete.core.table;

import static org.accrete.core.table.BlockDescriptor.LAYOUT;
import static org.accrete.core.table.BlockDescriptor.OFFSET_SHIFT;
import static org.accrete.core.table.BlockDescriptor.WORDS;

import java.util.Objects;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeAccess;
import org.jspecify.annotations.Nullable;

/**
 * A series' blocks, verified once and copied into memory as they are packed. A value is then read
 * with one load, where the file takes a copy and a checksum of its whole line.
 */
final class SeriesCopy implements BitSource, ProbeCache.Copy {
  /** A whole word is read at the last value, and at the place after it. */
  private static final int SPARE_BYTES = 2 * Long.BYTES;

  private final PackedSeries stored;
  private final MemoryBlock block;
  private final long address;
  private final long bits;

  /** The stored descriptors. Those of the copied blocks have their offsets in the copy. */
  private final long[] descriptors;

  private int copiedBlocks;
  private long copiedBytes;
  private @Nullable PackedSeries series;

  /** The block must have {@link #bytesFor} the series. */
  SeriesCopy(PackedSeries stored, MemoryBlock block) {
    this.stored = stored;
    this.block = block;
    address = block.unverified().address();
    bits = (block.size() - SPARE_BYTES) * Byte.SIZE;
    descriptors = stored.descriptors().clone();
  }

  static long bytesFor(PackedSeries stored) {
    long bytes = 1 + SPARE_BYTES;
    for (int number = 0; number * WORDS < stored.descriptors().length; number++) {
      bytes += stored.endByte(number) - stored.firstByte(number);
    }
    return bytes;
  }

  @Override
  public MemoryBlock block() {
    return block;
  }

  @Override
  public boolean extend(long more) {
    for (long left = more; left > 0 && !isWhole(); copiedBlocks++) {
      long first = stored.firstByte(copiedBlocks);
      long length = stored.endByte(copiedBlocks) - first;
      Objects.checkFromIndexSize(copiedBytes, length, bits / Byte.SIZE);
      stored.file.copy(first, (int) length, address + copiedBytes);
      descriptors[copiedBlocks * WORDS + LAYOUT] += (copiedBytes - first) << OFFSET_SHIFT;
      copiedBytes += length;
      left -= stored.lengthOf(copiedBlocks);
    }
    return isWhole();
  }

  /** Only once the copy is whole. */
  PackedSeries series() {
    if (series == null) {
      series = stored.over(this, descriptors);
    }
    return series;
  }

  private boolean isWhole() {
    return copiedBlocks * WORDS == descriptors.length;
  }

  @Override
  public void unpack(long firstBit, int width, int count, long[] out, int at) {
    long place = placeOf(Objects.checkFromIndexSize(firstBit, (long) count * width, bits));
    long mask = BitPacker.mask(width);
    for (int i = at; i < at + count; i++, place += width) {
      out[i] = ReadBuffer.bitsAt(place) & mask;
    }
  }

  /** So short a loop lets the processor overlap the cache misses. */
  @Override
  public void fetchEach(int count, ReadBuffer buffer) {
    long[] places = buffer.places;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      places[i] = placeOf(Objects.checkIndex(buffer.firstBits[i], bits));
      sum += NativeAccess.getLong(places[i] >>> 3);
    }
    buffer.touched = sum;
  }

  @Override
  public long touch(long firstBit, long endBit) {
    Objects.checkFromToIndex(firstBit, endBit, bits);
    return NativeAccess.touch(placeOf(firstBit) >>> 3, (endBit - firstBit) >>> 3);
  }

  private long placeOf(long bit) {
    return address * Byte.SIZE + bit;
  }
}
