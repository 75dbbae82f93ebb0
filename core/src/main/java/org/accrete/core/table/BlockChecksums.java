package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.accrete.core.columns.Hashing;

/**
 * The end of every table file: a checksum for each block of its body, and then a footer. They let a
 * {@link BlockVerifier} check what a query reads and nothing else, whatever the body's layout.
 *
 * <pre>
 * body | a checksum for each block | body length | format version | body's CRC | CRC so far
 *      | 4 bytes each              | 8           | 4              | 4          | 4
 * </pre>
 *
 * <p>Extending "CRC so far" by the footer must give the checksum in the {@link Part}'s name, which
 * ties the footer to the catalogue without reading the file. Each block's checksum is mixed with
 * the body's CRC and the block's number, so a valid block from elsewhere does not pass.
 */
public final class BlockChecksums {
  /** Raise it whenever a table file's bytes change their meaning. */
  public static final int FORMAT_VERSION = 4;

  /** Blocks are so small that a probe can afford to verify each one that it reads, every time. */
  static final int BLOCK_BITS = 7;

  /** A checksum also covers the next block's first word, and so every value that starts here. */
  static final int COVERED_BYTES = (1 << BLOCK_BITS) + Long.BYTES;

  static final int FOOTER_BYTES = Long.BYTES + 3 * Integer.BYTES;
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private BlockChecksums() {}

  /** The size of a file with such a body. A whole word can be read at any place in the body. */
  public static long fileBytes(long bodyBytes) {
    return bodyBytes + blocks(bodyBytes) * Integer.BYTES + FOOTER_BYTES;
  }

  /** Fills in all that follows the body, and returns the checksum for the file's name. */
  public static int write(MemorySegment file, long bodyBytes) {
    int bodyCrc = Checksums.of(file.asSlice(0, bodyBytes));
    byte[] copy = new byte[COVERED_BYTES];
    CRC32C crc = new CRC32C();
    long at = bodyBytes;
    for (long block = 0; block < blocks(bodyBytes); block++, at += Integer.BYTES) {
      file.set(INT, at, of(file, bodyBytes, block, bodyCrc, copy, crc));
    }
    int crcSoFar = Checksums.extend(bodyCrc, file.asSlice(bodyBytes, at - bodyBytes));
    MemorySegment footer = file.asSlice(at, FOOTER_BYTES);
    footer.set(LONG, 0, bodyBytes);
    footer.set(INT, Long.BYTES, FORMAT_VERSION);
    footer.set(INT, Long.BYTES + Integer.BYTES, bodyCrc);
    footer.set(INT, Long.BYTES + 2 * Integer.BYTES, crcSoFar);
    return Checksums.extend(crcSoFar, footer);
  }

  /** The last block may be empty, so that the body's end lies in a block too. */
  private static long blocks(long bodyBytes) {
    return (bodyBytes >>> BLOCK_BITS) + 1;
  }

  /** Copies what a block's checksum covers, and computes the checksum from that copy. */
  static int of(
      MemorySegment file, long bodyBytes, long block, int bodyCrc, byte[] copy, CRC32C crc) {
    long start = block << BLOCK_BITS;
    int length = (int) Math.min(COVERED_BYTES, bodyBytes - start);
    MemorySegment.copy(file, ValueLayout.JAVA_BYTE, start, copy, 0, length);
    crc.reset();
    crc.update(copy, 0, length);
    return (int) crc.getValue() ^ (int) Hashing.extend(bodyCrc, block << Integer.SIZE);
  }
}
