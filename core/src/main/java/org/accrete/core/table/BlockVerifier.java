package org.accrete.core.table;

import static org.accrete.core.table.BlockChecksums.BLOCK_BITS;
import static org.accrete.core.table.BlockChecksums.FOOTER_BYTES;
import static org.accrete.core.table.BlockChecksums.INT;
import static org.accrete.core.table.BlockChecksums.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/**
 * Checks the blocks of one file against its {@link BlockChecksums}, for one reader, which takes no
 * other reader's word for them. For one thread at a time.
 *
 * <p>A scan calls {@link #verify} for each stretch. A probe cannot afford that, and calls {@link
 * #verifyOnce}. The file is mapped, so a block could still change between two probes; hence {@link
 * #recheck}, which must pass before anything that was derived from the probes is committed.
 */
public final class BlockVerifier {
  private final Part part;
  private final MemorySegment file;
  private final MemorySegment body;
  private final int bodyCrc;
  private final CRC32C crc = new CRC32C();

  /** One bit for each block that {@link #verifyOnce} has passed since the last recheck. */
  private final long[] trusted;

  /**
   * Reads only the footer.
   *
   * @throws CorruptBlock if the file is not the part's
   */
  public BlockVerifier(Part part, MemorySegment file) {
    this.part = part;
    this.file = file;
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
    int version = footer.get(INT, Long.BYTES);
    if (version != BlockChecksums.FORMAT_VERSION) {
      throw new IllegalStateException(
          "table %d is in format %d, and this build reads format %d; use the build that wrote it"
              .formatted(part.table(), version, BlockChecksums.FORMAT_VERSION));
    }
    bodyCrc = footer.get(INT, Long.BYTES + Integer.BYTES);
    body = file.asSlice(0, bodyBytes);
    trusted = new long[Math.ceilDiv(BlockChecksums.blocks(bodyBytes), Long.SIZE)];
  }

  /** Checks these bytes of the body now, or throws {@link CorruptBlock}. */
  public void verify(long offset, long length) {
    for (int block = blockOf(offset); block <= lastBlockOf(offset, length); block++) {
      require(block);
    }
  }

  /** As {@link #verify}, but passes over the blocks that this method has checked before. */
  public void verifyOnce(long offset, long length) {
    for (int block = blockOf(offset); block <= lastBlockOf(offset, length); block++) {
      verifyOnce((long) block << BLOCK_BITS);
    }
  }

  /** The same for one value of up to eight bytes. It costs one test of a bit, after the first. */
  public void verifyOnce(long offset) {
    int block = blockOf(offset);
    if ((trusted[block >>> 6] & 1L << block) == 0) {
      require(block);
      trusted[block >>> 6] |= 1L << block;
    }
  }

  /**
   * Whether the blocks that {@link #verifyOnce} passed still match. If so they are forgotten, so
   * that frequent rechecks cost no more than the reads between them.
   */
  public boolean recheck() {
    for (int word = 0; word < trusted.length; word++) {
      for (; trusted[word] != 0; trusted[word] &= trusted[word] - 1) {
        if (!matches(word * Long.SIZE + Long.numberOfTrailingZeros(trusted[word]))) {
          return false;
        }
      }
    }
    return true;
  }

  private void require(int block) {
    if (!matches(block)) {
      throw new CorruptBlock(part, (long) block << BLOCK_BITS);
    }
  }

  private boolean matches(int block) {
    return BlockChecksums.of(body, block, bodyCrc, crc)
        == file.get(INT, body.byteSize() + (long) block * Integer.BYTES);
  }

  private static int blockOf(long offset) {
    return (int) (offset >>> BLOCK_BITS);
  }

  private static int lastBlockOf(long offset, long length) {
    return length <= 0 ? -1 : blockOf(offset + length - 1);
  }
}
