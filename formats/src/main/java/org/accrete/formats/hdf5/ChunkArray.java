package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Constants;
import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;

/**
 * Looks a chunk up by its number in a fixed or an extensible array, the indexes of HDF5 1.10.
 * jHDF's readers misnumber the chunks of a dataset that can grow or has gaps, and lack pages.
 */
final class ChunkArray {
  /** A block begins with its signature, a version and whether the chunks are filtered. */
  private static final int SIGNATURE_BYTES = 6;

  private static final int CHECKSUM_BYTES = 4;
  private static final int MASK_BYTES = 4;
  private static final int MOST_BLOCK_BYTES = 1 << 20;

  private final HdfBackingStorage file;
  private final long headerAddress;
  private final int chunkBytes;
  private final int addressBytes;
  private final int prefixBytes;

  ChunkArray(HdfBackingStorage file, long headerAddress, int chunkBytes) {
    this.file = file;
    this.headerAddress = headerAddress;
    this.chunkBytes = chunkBytes;
    addressBytes = file.getSizeOfOffsets();
    prefixBytes = SIGNATURE_BYTES + addressBytes;
  }

  /** One data block, which is cut into pages if it is large. */
  Optional<Chunk> inFixedArray(long number) {
    int lengthBytes = file.getSizeOfLengths();
    ByteBuffer header = block(headerAddress, "FAHD", prefixBytes + 2 + lengthBytes);
    int entryBytes = Byte.toUnsignedInt(header.get());
    long pageEntries = 1L << header.get();
    long entries = Utils.readBytesAsUnsignedLong(header, lengthBytes);
    long data = address(header);
    if (data == Constants.UNDEFINED_ADDRESS || number >= entries) {
      return Optional.empty();
    }
    if (entries <= pageEntries) {
      ByteBuffer block = block(data, "FADB", prefixBytes + entries * entryBytes);
      return entry(block, prefixBytes + number * entryBytes, entryBytes);
    }
    long bytes = prefixBytes + Math.ceilDiv(Math.ceilDiv(entries, pageEntries), Byte.SIZE);
    return isSet(block(data, "FADB", bytes), prefixBytes, number / pageEntries)
        ? inPages(data + bytes + CHECKSUM_BYTES, number, entries, pageEntries, entryBytes)
        : Optional.empty();
  }

  /**
   * The index block holds the first entries. The rest are in levels of data blocks, each level
   * twice as large as the last. It points to the first levels' blocks, and to a secondary block for
   * each later level.
   */
  Optional<Chunk> inExtensibleArray(long number) {
    int statisticsBytes = 6 * file.getSizeOfLengths();
    ByteBuffer header = block(headerAddress, "EAHD", prefixBytes + 6 + statisticsBytes);
    int entryBytes = Byte.toUnsignedInt(header.get());
    int numberBits = header.get();
    int firstEntries = Byte.toUnsignedInt(header.get());
    int fewestEntries = Byte.toUnsignedInt(header.get());
    int fewestPointers = Byte.toUnsignedInt(header.get());
    long pageEntries = 1L << header.get();
    long indexAddress = address(header.position(header.position() + statisticsBytes));
    if (indexAddress == Constants.UNDEFINED_ADDRESS) {
      return Optional.empty();
    }

    int directLevels = 2 * log2(fewestPointers);
    int directBlocks = 2 * (fewestPointers - 1);
    int pointers = directBlocks + 1 + numberBits - log2(fewestEntries) - directLevels;
    int firstPointer = prefixBytes + firstEntries * entryBytes;
    ByteBuffer index = block(indexAddress, "EAIB", firstPointer + (long) pointers * addressBytes);
    if (number < firstEntries) {
      return entry(index, prefixBytes + number * entryBytes, entryBytes);
    }

    int level = log2((number - firstEntries) / fewestEntries + 1);
    long inLevel = number - firstEntries - ((1L << level) - 1) * fewestEntries;
    long blockEntries = (long) fewestEntries << ((level + 1) / 2);
    long block = inLevel / blockEntries;
    long inBlock = inLevel % blockEntries;
    long pages = blockEntries > pageEntries ? blockEntries / pageEntries : 0;
    int blockPrefixBytes = prefixBytes + Math.ceilDiv(numberBits, Byte.SIZE);
    long data;
    if (level < directLevels) {
      long earlierBlocks = (1L << (level / 2)) + (1L << ((level + 1) / 2)) - 2;
      data = pointer(index, firstPointer, earlierBlocks + block);
    } else {
      long secondaryAddress = pointer(index, firstPointer, directBlocks + level - directLevels);
      if (secondaryAddress == Constants.UNDEFINED_ADDRESS) {
        return Optional.empty();
      }
      long blocks = 1L << (level / 2);
      long afterBitmap = blockPrefixBytes + blocks * Math.ceilDiv(pages, Byte.SIZE);
      ByteBuffer secondary = block(secondaryAddress, "EASB", afterBitmap + blocks * addressBytes);
      if (pages > 0 && !isSet(secondary, blockPrefixBytes, block * pages + inBlock / pageEntries)) {
        return Optional.empty();
      }
      data = pointer(secondary, afterBitmap, block);
    }
    if (data == Constants.UNDEFINED_ADDRESS) {
      return Optional.empty();
    }
    if (pages > 0) {
      long firstPage = data + blockPrefixBytes + CHECKSUM_BYTES;
      return inPages(firstPage, inBlock, blockEntries, pageEntries, entryBytes);
    }
    ByteBuffer entries = block(data, "EADB", blockPrefixBytes + blockEntries * entryBytes);
    return entry(entries, blockPrefixBytes + inBlock * entryBytes, entryBytes);
  }

  private Optional<Chunk> inPages(
      long firstPage, long number, long entries, long pageEntries, int entryBytes) {
    long page = number / pageEntries;
    ByteBuffer bytes =
        verified(
            firstPage + page * (pageEntries * entryBytes + CHECKSUM_BYTES),
            Math.min(pageEntries, entries - page * pageEntries) * entryBytes);
    return entry(bytes, number % pageEntries * entryBytes, entryBytes);
  }

  /** An address, and for a filtered chunk also its size and the filters that it skipped. */
  private Optional<Chunk> entry(ByteBuffer block, long at, int entryBytes) {
    long address = address(block.position(Math.toIntExact(at)));
    if (address == Constants.UNDEFINED_ADDRESS) {
      return Optional.empty();
    }
    if (entryBytes == addressBytes) {
      return Optional.of(new ChunkImpl(address, chunkBytes, new long[0]));
    }
    int size = Utils.readBytesAsUnsignedInt(block, entryBytes - addressBytes - MASK_BYTES);
    BitSet skipped = BitSet.valueOf(block.slice(block.position(), MASK_BYTES));
    return Optional.of(new ChunkImpl(address, size, new long[0], skipped));
  }

  private ByteBuffer block(long address, String signature, long bytes) {
    ByteBuffer block = verified(address, bytes);
    if (!block.slice(0, 4).equals(US_ASCII.encode(signature)) || block.get(4) > 1) {
      throw new HdfException("its index has no " + signature + " at " + address);
    }
    return block.position(SIGNATURE_BYTES);
  }

  private ByteBuffer verified(long address, long bytes) {
    if (bytes < 0 || bytes > MOST_BLOCK_BYTES) {
      throw new HdfException("its index has a block of " + bytes + " bytes");
    }
    ByteBuffer block = file.readBufferFromAddress(address, (int) bytes + CHECKSUM_BYTES);
    ChecksumUtils.validateChecksum(block);
    return block.rewind();
  }

  private long pointer(ByteBuffer block, long first, long number) {
    return address(block.position(Math.toIntExact(first + number * addressBytes)));
  }

  private long address(ByteBuffer block) {
    long address = Utils.readBytesAsUnsignedLong(block, addressBytes);
    return BoundedStorage.isUndefined(address, file) ? Constants.UNDEFINED_ADDRESS : address;
  }

  private static boolean isSet(ByteBuffer block, int bitmap, long bit) {
    return (block.get(Math.toIntExact(bitmap + bit / Byte.SIZE)) & (0x80 >> (bit % Byte.SIZE)))
        != 0;
  }

  private static int log2(long value) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
  }
}
