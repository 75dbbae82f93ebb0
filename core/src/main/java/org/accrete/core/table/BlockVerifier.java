package org.accrete.core.table;

import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;
import static org.accrete.core.table.BlockChecksums.COVERED_BYTES;
import static org.accrete.core.table.BlockChecksums.FOOTER_BYTES;
import static org.accrete.core.table.BlockChecksums.INT;
import static org.accrete.core.table.BlockChecksums.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;
import org.accrete.core.memory.NativeAccess;

/**
 * Checks the blocks of one file against its {@link BlockChecksums}. For one thread at a time.
 *
 * <p>The file is mapped, so the system may read a block from disk again at any moment, and get
 * other bytes. No block is therefore trusted for having passed before: every read is verified.
 */
final class BlockVerifier {
  private final Part part;
  private final MemorySegment file;
  private final long bodyBytes;
  private final int bodyCrc;
  private final CRC32C crc = new CRC32C();

  private final byte[] scratch = new byte[COVERED_BYTES];

  /**
   * Reads only the footer.
   *
   * @throws CorruptBlock if the file is not the part's
   */
  BlockVerifier(Part part, MemorySegment file) {
    this.part = part;
    this.file = file;
    long footerStart = part.bytes() - FOOTER_BYTES;
    if (file.byteSize() != part.bytes() || footerStart < 0) {
      throw new CorruptBlock(part, file.byteSize());
    }
    MemorySegment footer =
        MemorySegment.ofArray(file.asSlice(footerStart).toArray(ValueLayout.JAVA_BYTE));
    int crcSoFar = footer.get(INT, Long.BYTES + 2 * Integer.BYTES);
    bodyBytes = footer.get(LONG, 0);
    if (Checksums.extend(crcSoFar, footer) != part.checksum()) {
      throw new CorruptBlock(part, footerStart);
    }
    int version = footer.get(INT, Long.BYTES);
    if (version != BlockChecksums.FORMAT_VERSION) {
      throw new IllegalStateException(
          "table %d is in format %d, and this build reads format %d; use the build that wrote it"
              .formatted(part.table(), version, BlockChecksums.FORMAT_VERSION));
    }
    bodyCrc = footer.get(INT, Long.BYTES + Integer.BYTES);
  }

  /** Checks bytes of the body that have just been read, or throws {@link CorruptBlock}. */
  void verify(long offset, long length) {
    long last = length <= 0 ? -1 : (offset + length - 1) >>> BLOCK_BITS;
    for (long block = offset >>> BLOCK_BITS; block <= last; block++) {
      copy(block, scratch);
    }
  }

  /** Copies the bytes that a block's checksum covers, and checks the copy. */
  void copy(long block, byte[] into) {
    if (BlockChecksums.of(file, bodyBytes, block, bodyCrc, into, crc)
        != file.get(INT, checksumOffset(block))) {
      throw new CorruptBlock(part, block << BLOCK_BITS);
    }
  }

  /** Begins to bring a block and its checksum into the cache. The caller must keep the result. */
  long touch(long block) {
    long start = file.address() + (block << BLOCK_BITS);
    long end = Math.min(start + COVERED_BYTES, file.address() + bodyBytes);
    return NativeAccess.getInt(start)
        + NativeAccess.getInt((start + end) >>> 1)
        + NativeAccess.getInt(end - 1)
        + NativeAccess.getInt(file.address() + checksumOffset(block));
  }

  private long checksumOffset(long block) {
    return bodyBytes + block * Integer.BYTES;
  }
}
