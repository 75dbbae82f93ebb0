package org.accrete.core.table;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.NativeAccess;

/**
 * The end of a {@link LegacyFile}: a checksum for each block of its body, and then a footer. They
 * let a {@link BlockVerifier} check what a query reads and nothing else, whatever the body's
 * layout.
 *
 * <pre>
 * body | zeros | a checksum for each block | body length | version | body's CRC | CRC so far
 *      |       | 4 bytes each              | 8           | 4       | 4          | 4
 * </pre>
 *
 * <p>Extending "CRC so far" by the footer must give the checksum in the {@link Part}'s name, which
 * ties the footer to the catalogue without reading the file. Each block's checksum is mixed with
 * the body's CRC and the block's number, so a valid block from elsewhere does not pass.
 */
final class BlockChecksums {
  /** The oldest that is still read. Version 5 differs only in how it computes a checksum. */
  static final int MULTIPLYING_VERSION = 4;

  /** Blocks are so small that a probe can afford to verify each one that it reads, every time. */
  static final int BLOCK_BITS = 7;

  private static final int WORDS = (1 << BLOCK_BITS) / Long.BYTES;

  /** They keep ordinary values, such as zero, from hiding the word that they are multiplied by. */
  private static final long[] WORD_MASKS =
      LongStream.rangeClosed(0, WORDS).map(word -> Hashing.extend(Hashing.SEED, word)).toArray();

  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The JDK's CRC reads only arrays and buffers, so a block is first copied into one of these. */
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[(WORDS + 1) * Long.BYTES]);

  private BlockChecksums() {}

  /** The size of a file with such a body. A whole word can be read at any place in the body. */
  static long fileBytes(long bodyBytes) {
    return checksumOffset(bodyBytes, blocks(bodyBytes)) + Footer.BYTES;
  }

  /** The last block may be empty, so that the body's end lies in a block too. */
  static long blocks(long bodyBytes) {
    return (bodyBytes >>> BLOCK_BITS) + 1;
  }

  /** Zeros fill the body's last block and one word more, so that every block is covered alike. */
  static long checksumOffset(long bodyBytes, long block) {
    return (blocks(bodyBytes) << BLOCK_BITS) + Long.BYTES + block * Integer.BYTES;
  }

  /**
   * The checksum of the block at an address. It also covers the next block's first word, and so
   * every value that starts in this block.
   */
  static int of(int version, long start, long block, int bodyCrc) {
    return version == MULTIPLYING_VERSION
        ? multiplied(start, block, bodyCrc)
        : crc(start) ^ (int) Hashing.extend(Hashing.SEED + bodyCrc, block);
  }

  /**
   * Over so few bytes, CRC-32C catches any five flipped bits, whatever the data. Each word's bytes
   * are reversed, or the whole file's CRC would miss exactly the damage that this one misses.
   */
  private static int crc(long start) {
    byte[] bytes = SCRATCH.get();
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      WORD.set(bytes, at, Long.reverseBytes(NativeAccess.getLong(start + at)));
    }
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    return (int) crc.getValue();
  }

  /** Multiplies the words in pairs, as XXH3 does for short inputs. */
  private static int multiplied(long start, long block, int bodyCrc) {
    long sum =
        multiply(word(start, WORDS), Hashing.extend(Hashing.SEED + bodyCrc, block << Integer.SIZE));
    for (int word = 0; word < WORDS; word += 2) {
      sum += multiply(word(start, word), word(start, word + 1));
    }
    return (int) (sum ^ sum >>> Integer.SIZE);
  }

  private static long word(long start, int word) {
    return NativeAccess.getLong(start + (long) word * Long.BYTES) ^ WORD_MASKS[word];
  }

  private static long multiply(long left, long right) {
    return left * right ^ Math.multiplyHigh(left, right);
  }
}
