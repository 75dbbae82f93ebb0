package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;

/**
 * The fractal heap in which a newer object keeps its links or attributes if they are many. jHDF's
 * reader fails on addresses of four bytes.
 *
 * <p>The heap is a table of blocks. Those of the first two rows have the starting size, and those
 * of each later row twice the size of the last. A block above a certain size is such a table
 * itself.
 */
final class DenseStorage {
  private static final int MANAGED = 0;
  private static final int HUGE = 1;
  private static final int DIRECT_BLOCKS_HAVE_CHECKSUMS = 2;

  private final HdfBackingStorage file;
  private final int addressBytes;
  private final long hugeObjects;
  private final int width;
  private final long startingBytes;
  private final long largestDirectBytes;
  private final int offsetBytes;
  private final int lengthBytes;
  private final long root;
  private final int rootRows;
  private final boolean directBlocksHaveChecksums;

  /** Each block is verified once, and not kept, so they have an allowance of their own. */
  private final BoundedStorage blocks;

  private final Set<Long> verified = new HashSet<>();

  DenseStorage(HdfBackingStorage file, long address) {
    this.file = file;
    addressBytes = file.getSizeOfOffsets();
    int sizeBytes = file.getSizeOfLengths();
    ByteBuffer header = file.readBufferFromAddress(address, 26 + 12 * sizeBytes + 3 * addressBytes);
    if (!header.slice(0, 5).equals(US_ASCII.encode("FRHP\0")) || header.getChar(7) != 0) {
      throw new HdfException("its heap is damaged or compressed");
    }
    ChecksumUtils.validateChecksum(header);
    long largestObjectBytes = Integer.toUnsignedLong(header.getInt(10));
    hugeObjects = number(header.position(14 + sizeBytes), addressBytes);
    width = header.position(14 + 10 * sizeBytes + 2 * addressBytes).getChar();
    startingBytes = number(header, sizeBytes);
    largestDirectBytes = number(header, sizeBytes);
    offsetBytes = Math.ceilDiv(header.getChar(), Byte.SIZE);
    lengthBytes = Utils.bytesNeededToHoldNumber(Math.min(largestDirectBytes, largestObjectBytes));
    root = number(header.position(header.position() + 2), addressBytes);
    rootRows = header.getChar();
    directBlocksHaveChecksums = (header.get(9) & DIRECT_BLOCKS_HAVE_CHECKSUMS) != 0;
    blocks = new BoundedStorage(file);
  }

  ByteBuffer object(ByteBuffer identifier) {
    ByteBuffer id = identifier.slice().order(ByteOrder.LITTLE_ENDIAN);
    return switch (id.get() >> 4) {
      case MANAGED ->
          file.readBufferFromAddress(
              locate(number(id, offsetBytes)), (int) number(id, lengthBytes));
      case HUGE -> huge(id);
      default -> throw new HdfException("its heap holds an unknown kind of object");
    };
  }

  private long locate(long heapOffset) {
    long block = root;
    long offset = heapOffset;
    long blockBytes = startingBytes;
    int rows = rootRows;
    while (rows > 0) {
      verifyIndirect(block, rows);
      int row = rowOf(offset);
      blockBytes = startingBytes << Math.max(0, row - 1);
      long inRow = row == 0 ? offset : offset - width * blockBytes;
      long entry = (long) row * width + inRow / blockBytes;
      long pointer = block + prefixBytes() + entry * addressBytes;
      block = number(file.readBufferFromAddress(pointer, addressBytes), addressBytes);
      offset = inRow % blockBytes;
      rows = blockBytes <= largestDirectBytes ? 0 : rowOf(blockBytes - 1) + 1;
    }
    verifyDirect(block, blockBytes);
    return block + offset;
  }

  private int rowOf(long offset) {
    return Long.SIZE - Long.numberOfLeadingZeros(offset / (width * startingBytes));
  }

  /** A block begins with its signature, its version, the heap's address and its own place. */
  private int prefixBytes() {
    return 5 + addressBytes + offsetBytes;
  }

  private void verifyIndirect(long block, int rows) {
    requireSignature(block, "FHIB");
    if (verified.add(block)) {
      ChecksumUtils.validateChecksum(
          blocks.map(block, prefixBytes() + (long) rows * width * addressBytes + Integer.BYTES));
    }
  }

  /** The checksum follows the prefix, and covers the whole block with zeros in its own place. */
  private void verifyDirect(long block, long blockBytes) {
    requireSignature(block, "FHDB");
    if (directBlocksHaveChecksums && verified.add(block)) {
      ByteBuffer bytes = blocks.map(block, blockBytes);
      int checksum = bytes.getInt(prefixBytes());
      if (checksum != ChecksumUtils.checksum(bytes.putInt(prefixBytes(), 0))) {
        throw new HdfException("its heap has a wrong checksum at " + block);
      }
    }
  }

  /**
   * A large object lies outside the heap. Its id holds its place if there is room, or else a key.
   */
  private ByteBuffer huge(ByteBuffer id) {
    int sizeBytes = file.getSizeOfLengths();
    if (id.remaining() >= addressBytes + sizeBytes) {
      return file.map(number(id, addressBytes), number(id, sizeBytes));
    }
    long key = number(id, Math.min(id.remaining(), sizeBytes));
    for (ByteBuffer entry : RecordTree.records(new BoundedStorage(file), hugeObjects)) {
      long address = number(entry, addressBytes);
      long length = number(entry, sizeBytes);
      if (number(entry, sizeBytes) == key) {
        return file.map(address, length);
      }
    }
    throw new HdfException("its heap lacks an object");
  }

  private void requireSignature(long block, String signature) {
    if (!file.readBufferFromAddress(block, 4).equals(US_ASCII.encode(signature))) {
      throw new HdfException("its heap has no " + signature + " at " + block);
    }
  }

  private static long number(ByteBuffer bytes, int size) {
    return Utils.readBytesAsUnsignedLong(bytes, size);
  }
}
