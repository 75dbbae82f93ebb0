package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.core.columns.BitPacker;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;

/**
 * Writes one {@link PackedSeries}. Its encoded blocks may wait in memory and then go out together,
 * so that a scan of a few columns of a wide table reads long stretches of the disk.
 */
final class SeriesWriter implements AutoCloseable {
  /** What all the series of one run write with. */
  record Shared(
      LineWriter out, BlockEncoder encoder, int blockBits, long stretchBytes, Memory memory) {}

  /** What a series holds, which decides how it may be encoded. */
  enum Role {
    /** A column outside the key. It may be in runs. */
    VALUES,
    /** Something that every probe reads, and that must therefore take only one step to read. */
    INDEX,
    /** As {@link #INDEX}, for whole keys in order of their hashes, which may stand for them. */
    WHOLE_KEYS
  }

  private record Waiting(int block, MemoryBlock bytes) {}

  private final Shared shared;
  private final Type type;
  private final Role role;
  private boolean mayHash;
  private final List<Waiting> waiting = new ArrayList<>();
  private long waitingBytes;
  private long[] values = new long[0];
  private long[] descriptors = new long[BlockDescriptor.WORDS];
  private int blocks;
  private int filled;
  private long size;

  SeriesWriter(Shared shared) {
    this(shared, Type.NUMBER, Role.INDEX);
  }

  SeriesWriter(Shared shared, Type type, Role role) {
    this.shared = shared;
    this.type = type;
    this.role = role;
    mayHash = role == Role.WHOLE_KEYS;
  }

  /** Lets hashes stand for the values, as for {@link Role#WHOLE_KEYS}. */
  void mayHash() {
    mayHash = type != Type.SYMBOL;
  }

  long size() {
    return size;
  }

  void add(long value) {
    makeRoom(1);
    values[filled] = value;
    added(1);
  }

  void add(long[] more, int count) {
    for (int done = 0, some; done < count; done += some) {
      some = makeRoom(count - done);
      System.arraycopy(more, done, values, filled, some);
      added(some);
    }
  }

  private int makeRoom(int wanted) {
    int some = Math.min(wanted, (1 << shared.blockBits) - filled);
    if (filled + some > values.length) {
      values = Arrays.copyOf(values, 1 << KeyColumns.bitsFor(filled + some));
    }
    return some;
  }

  private void added(int count) {
    filled += count;
    size += count;
    if (filled == 1 << shared.blockBits) {
      endBlock();
    }
  }

  /** Writes all that is left. */
  void finish() {
    if (filled > 0) {
      endBlock();
    }
    writeWaiting();
  }

  LongStream descriptors() {
    return Arrays.stream(descriptors, 0, blocks * BlockDescriptor.WORDS);
  }

  private void endBlock() {
    int at = blocks * BlockDescriptor.WORDS;
    if (at == descriptors.length) {
      descriptors = Arrays.copyOf(descriptors, 2 * at);
    }
    BlockEncoder encoder = shared.encoder;
    ValueRange range = ValueRange.of(values, filled);
    Statistics.ColumnBounds bounds = bounds(range);
    BlockEncoder.Fit fit = encoder.fit(values, filled, range);
    Optional<BlockEncoder.Fit> hashed = mayHash ? hashIfNarrower(fit.width()) : Optional.empty();
    fit =
        encoder.encode(values, filled, hashed.orElse(fit), role == Role.VALUES && hashed.isEmpty());
    descriptors[at + BlockDescriptor.LAYOUT] =
        fit.width() | fit.flags() | (hashed.isPresent() ? BlockDescriptor.HASHED : 0);
    descriptors[at + BlockDescriptor.BASE] = fit.base();
    descriptors[at + BlockDescriptor.SLOPE] = fit.slope();
    descriptors[at + BlockDescriptor.LEAST] = bounds.least();
    descriptors[at + BlockDescriptor.GREATEST] = bounds.greatest();
    addToOffset(blocks, encoder.residualStart);
    place(blocks++, encoder.bytes, encoder.length);
    filled = 0;
  }

  /** The bounds of all its blocks so far. */
  Statistics.ColumnBounds bounds() {
    return PackedSeries.bounds(descriptors, 0, blocks);
  }

  private Statistics.ColumnBounds bounds(ValueRange range) {
    if (type == Type.SYMBOL) {
      return Statistics.ColumnBounds.UNKNOWN;
    } else if (type == Type.NUMBER || range.least >= 0) {
      return new Statistics.ColumnBounds(type.sortable(range.least), type.sortable(range.greatest));
    }
    return Statistics.ColumnBounds.of(type, values, filled);
  }

  /** Random ids are wider than the gaps between their hashes, and consecutive ones narrower. */
  private Optional<BlockEncoder.Fit> hashIfNarrower(int width) {
    long rise = Hashing.ofOne(values[filled - 1]) - Hashing.ofOne(values[0]);
    if (BitPacker.width(Long.divideUnsigned(rise, filled)) >= width) {
      return Optional.empty();
    }
    Hashing.hashEach(values, 0, filled);
    BlockEncoder.Fit fit = shared.encoder.fit(values, filled, ValueRange.of(values, filled));
    if (fit.width() < width) {
      return Optional.of(fit);
    }
    shared.encoder.forgetFit();
    Hashing.invertEach(values, 0, filled);
    return Optional.empty();
  }

  private void place(int block, byte[] bytes, int length) {
    boolean isLast = filled < 1 << shared.blockBits;
    if (isLast || waitingBytes + length >= shared.stretchBytes) {
      writeWaiting();
      write(block, bytes, length);
    } else if (length > 0) {
      MemorySegment encoded = MemorySegment.ofArray(bytes).asSlice(0, length);
      waiting.add(
          new Waiting(block, shared.memory.allocate(length, copy -> copy.write(0, encoded))));
      waitingBytes += length;
    }
  }

  private void writeWaiting() {
    byte[] bytes =
        new byte[waiting.stream().mapToInt(each -> (int) each.bytes.size()).max().orElse(0)];
    for (Waiting each : waiting) {
      each.bytes.read(0, MemorySegment.ofArray(bytes).asSlice(0, each.bytes.size()));
      write(each.block, bytes, (int) each.bytes.size());
    }
    close();
  }

  private void write(int block, byte[] bytes, int length) {
    addToOffset(block, shared.out.position());
    shared.out.write(bytes, length);
  }

  private void addToOffset(int block, long bytes) {
    descriptors[block * BlockDescriptor.WORDS + BlockDescriptor.LAYOUT] +=
        bytes << BlockDescriptor.OFFSET_SHIFT;
  }

  @Override
  public void close() {
    waiting.forEach(each -> shared.memory.free(each.bytes));
    waiting.clear();
    waitingBytes = 0;
  }
}
