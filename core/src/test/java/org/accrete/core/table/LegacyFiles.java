package org.accrete.core.table;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** Table files as earlier releases wrote them. */
final class LegacyFiles {
  static final int CRC_VERSION = 5;

  private LegacyFiles() {}

  /** One that the last release with that layout wrote, from the rows of {@link LegacyFileTest}. */
  static byte[] sample(String name) throws IOException {
    try (InputStream in = LegacyFiles.class.getResourceAsStream("/legacy/" + name + ".table")) {
      return in.readAllBytes();
    }
  }

  /** A body, and after it the {@link BlockChecksums} of this version. */
  static byte[] of(byte[] body, int version) {
    MemorySegment file =
        inNativeMemory(Arrays.copyOf(body, (int) BlockChecksums.fileBytes(body.length)));
    int bodyCrc = Checksums.of(MemorySegment.ofArray(body));
    for (long block = 0; block < BlockChecksums.blocks(body.length); block++) {
      long start = file.address() + (block << BlockChecksums.BLOCK_BITS);
      file.set(
          BlockChecksums.INT,
          BlockChecksums.checksumOffset(body.length, block),
          BlockChecksums.of(version, start, block, bodyCrc));
    }
    long end = file.byteSize() - Footer.BYTES;
    Footer footer = new Footer(body.length, version, bodyCrc, Checksums.of(file.asSlice(0, end)));
    file.asSlice(end).copyFrom(MemorySegment.ofArray(footer.encode()));
    return file.toArray(ValueLayout.JAVA_BYTE);
  }

  static Part part(byte[] file) {
    return new Part(1, 0, 0, 1, file.length, Checksums.of(MemorySegment.ofArray(file)));
  }

  static MemorySegment inNativeMemory(byte[] file) {
    return Arena.ofAuto().allocate(file.length).copyFrom(MemorySegment.ofArray(file));
  }
}
