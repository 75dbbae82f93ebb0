package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * A CRC-32C for each page of a file of format 4, whose own checksums could miss a few flipped bits.
 * They are made from the very bytes that are seen to match the {@link Part}, and kept on the heap.
 */
final class PageChecksums {
  private static final int PAGE_BYTES = 4096;

  private final Part part;
  private final MemorySegment file;
  private final int[] checksums;

  /**
   * Reads all of the file.
   *
   * @throws CorruptBlock if it is not the part's
   */
  PageChecksums(Part part, MemorySegment file) {
    this.part = part;
    this.file = file;
    checksums = new int[Math.toIntExact(Math.ceilDiv(part.bytes(), PAGE_BYTES))];
    byte[] copy = new byte[PAGE_BYTES];
    CRC32C whole = new CRC32C();
    for (int page = 0; page < checksums.length; page++) {
      MemorySegment bytes = page(page);
      MemorySegment copied = MemorySegment.ofArray(copy).copyFrom(bytes);
      checksums[page] = Checksums.of(copied.asSlice(0, bytes.byteSize()));
      whole.update(copy, 0, (int) bytes.byteSize());
    }
    if ((int) whole.getValue() != part.checksum()) {
      throw new CorruptBlock(part, 0);
    }
  }

  /** Checks every page that holds some of these bytes, or throws {@link CorruptBlock}. */
  void verify(long offset, long length) {
    for (int page = (int) (offset / PAGE_BYTES);
        (long) page * PAGE_BYTES < offset + length;
        page++) {
      if (Checksums.of(page(page)) != checksums[page]) {
        throw new CorruptBlock(part, (long) page * PAGE_BYTES);
      }
    }
  }

  private MemorySegment page(int page) {
    long start = (long) page * PAGE_BYTES;
    return file.asSlice(start, Math.min(PAGE_BYTES, part.bytes() - start));
  }
}
