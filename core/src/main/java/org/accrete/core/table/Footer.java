package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import org.accrete.core.columns.ColumnCodec;

/**
 * The last 20 bytes of a table file of any format. Extending {@code crcSoFar} by them must give the
 * checksum in the {@link Part}'s name, which ties them to the catalogue without reading the file.
 *
 * @param contentCrc of a run's salts, or of an older file's body
 * @param crcSoFar of all that comes before the footer
 */
record Footer(long bodyBytes, int version, int contentCrc, int crcSoFar) {
  static final int BYTES = Long.BYTES + 3 * Integer.BYTES;

  /**
   * Reads nothing else of the file.
   *
   * @throws CorruptBlock if the file is not the part's
   */
  static Footer of(Part part, MemorySegment file) {
    if (file.byteSize() != part.bytes() || part.bytes() < BYTES) {
      throw new CorruptBlock(part, file.byteSize());
    }
    Footer footer = decode(file.asSlice(part.bytes() - BYTES).toArray(ValueLayout.JAVA_BYTE));
    if (footer.fileChecksum() != part.checksum()) {
      throw new CorruptBlock(part, part.bytes() - BYTES);
    }
    if (footer.version < BlockChecksums.MULTIPLYING_VERSION
        || footer.version > Lines.FORMAT_VERSION) {
      throw new IllegalStateException(
          "table %d is in format %d, and this build reads format %d; use the build that wrote it"
              .formatted(part.table(), footer.version, Lines.FORMAT_VERSION));
    }
    if (!footer.describes(part)) {
      throw new CorruptBlock(part, part.bytes() - BYTES);
    }
    return footer;
  }

  static Footer decode(byte[] bytes) {
    ByteBuffer in = ColumnCodec.reader(bytes);
    return new Footer(in.getLong(), in.getInt(), in.getInt(), in.getInt());
  }

  byte[] encode() {
    return ColumnCodec.reader(new byte[BYTES])
        .putLong(bodyBytes)
        .putInt(version)
        .putInt(contentCrc)
        .putInt(crcSoFar)
        .array();
  }

  int fileChecksum() {
    return Checksums.extend(crcSoFar, MemorySegment.ofArray(encode()));
  }

  boolean isOfRun() {
    return version == Lines.FORMAT_VERSION;
  }

  boolean describes(Part part) {
    return fileChecksum() == part.checksum()
        && bodyBytes == Math.clamp(bodyBytes, 0, part.bytes())
        && part.bytes()
            == (isOfRun() ? Lines.fileBytes(bodyBytes) : BlockChecksums.fileBytes(bodyBytes));
  }
}
