package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;
import static org.accrete.core.table.BlockChecksums.INT;
import static org.accrete.core.table.BlockChecksums.LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Puts a table file together from damaged copies of it. Each block comes from a copy in which it
 * matches its {@link BlockChecksums checksum}, or else is one flipped bit away from that.
 *
 * <p>A run is mended line by line instead ({@link LineMender}). The result is only a guess, which
 * the caller must check against the {@link Part}'s checksum, and then {@link #confirm}.
 */
public final class BlockMender {
  private static final int BLOCK_BYTES = 1 << BLOCK_BITS;
  private static final int WINDOW_BLOCKS = 2048;

  /** A search tries every bit of a block, which would take minutes for a file full of garbage. */
  private static final int MOST_FAILED_SEARCHES = 1024;

  /** One damaged copy. Whatever it lacks reads as zeros. */
  public interface Copy {
    void read(long position, MemorySegment into);
  }

  /** Takes the result. It may be one of the copies, since no byte is read after it is written. */
  public interface Output {
    void write(long position, MemorySegment bytes) throws IOException;
  }

  /** Successive blocks of one copy, and their checksums. */
  private record Window(MemorySegment blocks, MemorySegment checksums) {
    static Window allocate(int count) {
      return new Window(
          MemorySegment.ofArray(new byte[count * BLOCK_BYTES]),
          MemorySegment.ofArray(new byte[count * Integer.BYTES]));
    }

    MemorySegment block(int index) {
      return blocks.asSlice((long) index * BLOCK_BYTES, BLOCK_BYTES);
    }
  }

  private final long bodyBytes;
  private final int version;
  private final int bodyCrc;

  /** The block that is being tried, and the first word of the next, which its checksum covers. */
  private final MemorySegment candidate;

  private int failedSearches;

  private BlockMender(Footer footer, Arena arena) {
    bodyBytes = footer.bodyBytes();
    version = footer.version();
    bodyCrc = footer.contentCrc();
    candidate = arena.allocate(BLOCK_BYTES + Long.BYTES, Long.BYTES);
  }

  /** Says false, having written nothing, if no copy has the footer that describes the blocks. */
  public static boolean mend(Part part, List<Copy> copies, Output output) throws IOException {
    Optional<Footer> found =
        copies.stream().flatMap(copy -> footerOf(part, copy).stream()).findFirst();
    if (found.isEmpty()) {
      return false;
    }
    Footer footer = found.get();
    if (footer.isOfRun()) {
      new LineMender(footer, copies).mend(output);
    } else {
      try (Arena arena = Arena.ofConfined()) {
        new BlockMender(footer, arena).mendBlocks(copies, output);
      }
    }
    output.write(part.bytes() - Footer.BYTES, MemorySegment.ofArray(footer.encode()));
    return true;
  }

  /**
   * Checks a mended copy that has the part's checksum. That checksum is independent of an older
   * file's blocks. But it has the polynomial of a run's lines, so only their salts show a wrong
   * guess.
   */
  public static boolean confirm(Part part, Copy mended) {
    return footerOf(part, mended)
        .filter(Footer::isOfRun)
        .map(footer -> new LineMender(footer, List.of(mended)).saltsMatch())
        .orElse(true);
  }

  private static Optional<Footer> footerOf(Part part, Copy copy) {
    if (part.bytes() < Footer.BYTES) {
      return Optional.empty();
    }
    byte[] bytes = new byte[Footer.BYTES];
    copy.read(part.bytes() - Footer.BYTES, MemorySegment.ofArray(bytes));
    BooleanSupplier isSound = () -> Footer.decode(bytes).describes(part);
    return isSound.getAsBoolean() || flipOneBit(MemorySegment.ofArray(bytes), isSound)
        ? Optional.of(Footer.decode(bytes))
        : Optional.empty();
  }

  /** Goes backwards, so that the word after each block is known already. */
  private void mendBlocks(List<Copy> copies, Output output) throws IOException {
    long blocks = BlockChecksums.blocks(bodyBytes);
    output.write(blocks * BLOCK_BYTES, candidate.asSlice(BLOCK_BYTES));
    for (long end = blocks; end > 0; end -= WINDOW_BLOCKS) {
      long first = Math.max(0, end - WINDOW_BLOCKS);
      int count = (int) (end - first);
      List<Window> windows = copies.stream().map(copy -> read(copy, first, count)).toList();
      Window mended = Window.allocate(count);
      for (int index = count - 1; index >= 0; index--) {
        choose(windows, index, first + index);
        mended.block(index).copyFrom(candidate.asSlice(0, BLOCK_BYTES));
        mended.checksums.setAtIndex(INT, index, checksum(first + index));
        candidate.set(LONG, BLOCK_BYTES, candidate.get(LONG, 0));
      }
      output.write(first * BLOCK_BYTES, mended.blocks);
      output.write(BlockChecksums.checksumOffset(bodyBytes, first), mended.checksums);
    }
  }

  private Window read(Copy copy, long first, int count) {
    Window window = Window.allocate(count);
    copy.read(first * BLOCK_BYTES, window.blocks);
    copy.read(BlockChecksums.checksumOffset(bodyBytes, first), window.checksums);
    return window;
  }

  /** If nothing matches, the checksums may be what is damaged, and the last copy's block stays. */
  private void choose(List<Window> windows, int index, long block) {
    BooleanSupplier matches =
        () -> {
          int checksum = checksum(block);
          return windows.stream().anyMatch(w -> w.checksums.getAtIndex(INT, index) == checksum);
        };
    for (Window window : windows) {
      candidate.copyFrom(window.block(index));
      if (matches.getAsBoolean()) {
        return;
      }
    }
    if (failedSearches < MOST_FAILED_SEARCHES) {
      for (Window window : windows) {
        candidate.copyFrom(window.block(index));
        if (flipOneBit(candidate.asSlice(0, BLOCK_BYTES), matches)) {
          return;
        }
      }
      failedSearches++;
    }
  }

  private int checksum(long block) {
    return BlockChecksums.of(version, candidate.address(), block, bodyCrc);
  }

  /** Leaves flipped the first bit that makes the bytes sound, and says whether there is one. */
  static boolean flipOneBit(MemorySegment bytes, BooleanSupplier isSound) {
    for (long at = 0; at < bytes.byteSize(); at++) {
      byte original = bytes.get(JAVA_BYTE, at);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        bytes.set(JAVA_BYTE, at, (byte) (original ^ 1 << bit));
        if (isSound.getAsBoolean()) {
          return true;
        }
      }
      bytes.set(JAVA_BYTE, at, original);
    }
    return false;
  }
}
