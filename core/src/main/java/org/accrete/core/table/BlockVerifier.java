package org.accrete.core.table;

import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;
import static org.accrete.core.table.BlockChecksums.FOOTER_BYTES;
import static org.accrete.core.table.BlockChecksums.INT;
import static org.accrete.core.table.BlockChecksums.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.accrete.core.memory.NativeAccess;
import org.jspecify.annotations.Nullable;

/**
 * Checks the blocks of one file against its {@link BlockChecksums}. The caller keeps the file
 * mapped. Safe for any thread.
 *
 * <p>The file is mapped, so the system may read a block from disk again at any moment, and get
 * other bytes. No block is therefore trusted for having passed before: every read is verified.
 */
final class BlockVerifier {
  private final Part part;
  private final long address;
  private final long checksums;
  private final int version;
  private final int bodyCrc;
  private final boolean isSound;
  private final @Nullable PageChecksums pages;

  /**
   * Reads only the footer, unless the file is so old that it needs {@link PageChecksums}.
   *
   * @throws CorruptBlock if the file is not the part's
   */
  BlockVerifier(Part part, MemorySegment file) {
    this(part, file, false);
  }

  private BlockVerifier(Part part, MemorySegment file, boolean isSound) {
    this.part = part;
    this.isSound = isSound;
    address = file.address();
    long footerStart = part.bytes() - FOOTER_BYTES;
    if (file.byteSize() != part.bytes() || footerStart < 0) {
      throw new CorruptBlock(part, file.byteSize());
    }
    MemorySegment footer =
        MemorySegment.ofArray(file.asSlice(footerStart).toArray(ValueLayout.JAVA_BYTE));
    int crcSoFar = footer.get(INT, Long.BYTES + 2 * Integer.BYTES);
    long bodyBytes = footer.get(LONG, 0);
    if (Checksums.extend(crcSoFar, footer) != part.checksum()) {
      throw new CorruptBlock(part, footerStart);
    }
    version = footer.get(INT, Long.BYTES);
    if (version < BlockChecksums.MULTIPLYING_VERSION || version > BlockChecksums.FORMAT_VERSION) {
      throw new IllegalStateException(
          "table %d is in format %d, and this build reads format %d; use the build that wrote it"
              .formatted(part.table(), version, BlockChecksums.FORMAT_VERSION));
    }
    bodyCrc = footer.get(INT, Long.BYTES + Integer.BYTES);
    checksums = address + BlockChecksums.checksumOffset(bodyBytes, 0);
    boolean isWeak = version == BlockChecksums.MULTIPLYING_VERSION && !isSound;
    pages = isWeak ? new PageChecksums(part, file) : null;
  }

  /** Checks all of a copy that is in the node's own memory, and from then on passes every read. */
  static BlockVerifier ofCopy(Part part, MemorySegment copy) {
    if (Checksums.of(copy) != part.checksum()) {
      throw new CorruptBlock(part, 0);
    }
    return new BlockVerifier(part, copy, true);
  }

  boolean isSound() {
    return isSound;
  }

  /** Checks bytes of the body that have just been read, or throws {@link CorruptBlock}. */
  void verify(long offset, long length) {
    if (isSound || length <= 0) {
      return;
    }
    for (long block = blockOf(offset); block <= blockOf(offset + length - 1); block++) {
      expectChecksum(block);
    }
    if (pages != null) {
      pages.verify(offset, length);
    }
  }

  /** The same for all values of up to eight bytes that start in one block. */
  void verifyBlock(long block) {
    if (!isSound) {
      expectChecksum(block);
      if (pages != null) {
        pages.verify(block << BLOCK_BITS, (1 << BLOCK_BITS) + Long.BYTES);
      }
    }
  }

  private void expectChecksum(long block) {
    if (BlockChecksums.of(version, address + (block << BLOCK_BITS), block, bodyCrc)
        != checksum(block)) {
      throw new CorruptBlock(part, block << BLOCK_BITS);
    }
  }

  /** Begins to bring a block and its checksum into the cache. The caller must keep the result. */
  int touch(long block) {
    long start = address + (block << BLOCK_BITS);
    return NativeAccess.getInt(start)
        + NativeAccess.getInt(start + (1 << BLOCK_BITS) / 2)
        + NativeAccess.getInt(start + (1 << BLOCK_BITS))
        + checksum(block);
  }

  static long blockOf(long offset) {
    return offset >>> BLOCK_BITS;
  }

  private int checksum(long block) {
    return NativeAccess.getInt(checksums + block * Integer.BYTES);
  }
}
