package org.accrete.core.table;

import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;

import java.lang.foreign.MemorySegment;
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
  private final @Nullable PageChecksums pages;

  /** Reads nothing, unless the file is so old that it needs {@link PageChecksums}. */
  BlockVerifier(Part part, MemorySegment file, Footer footer) {
    this.part = part;
    address = file.address();
    version = footer.version();
    bodyCrc = footer.contentCrc();
    checksums = address + BlockChecksums.checksumOffset(footer.bodyBytes(), 0);
    pages = version == BlockChecksums.MULTIPLYING_VERSION ? new PageChecksums(part, file) : null;
  }

  /** Checks bytes of the body that have just been read, or throws {@link CorruptBlock}. */
  void verify(long offset, long length) {
    if (length <= 0) {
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
    expectChecksum(block);
    if (pages != null) {
      pages.verify(block << BLOCK_BITS, (1 << BLOCK_BITS) + Long.BYTES);
    }
  }

  private void expectChecksum(long block) {
    if (BlockChecksums.of(version, address + (block << BLOCK_BITS), block, bodyCrc)
        != checksum(block)) {
      throw new CorruptBlock(part, block << BLOCK_BITS);
    }
  }

  static long blockOf(long offset) {
    return offset >>> BLOCK_BITS;
  }

  private int checksum(long block) {
    return NativeAccess.getInt(checksums + block * Integer.BYTES);
  }
}
