package org.accrete.formats.parquet;

import static org.accrete.formats.parquet.ParquetFooter.require;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/**
 * Where one page is, and how large it becomes.
 *
 * @param bytes in the file, with its header
 */
record PageExtent(long offset, int bytes, PageHeader header) {
  private static final int USUAL_HEADER_BYTES = 1 << 10;
  private static final int LONGEST_HEADER_BYTES = 64 << 10;

  /** An array's header and padding, and the reference to it. */
  private static final int BYTES_PER_STRING = 28;

  /** The page at an offset, in a chunk that ends at another. */
  static PageExtent at(FileChannel file, long offset, long end) throws IOException {
    try {
      return parse(file, offset, (int) Math.min(end - offset, USUAL_HEADER_BYTES));
    } catch (IOException _) {
      // A header is longer if its statistics hold long strings.
      return parse(file, offset, (int) Math.min(end - offset, LONGEST_HEADER_BYTES));
    }
  }

  private static PageExtent parse(FileChannel file, long offset, int window) throws IOException {
    InputStream in =
        new ByteArrayInputStream(
            ParquetFooter.fill(ByteBuffer.allocate(window), file, offset).array());
    PageHeader header = new PageHeader();
    ParquetFooter.parse(in, header);
    long bytes = (long) window - in.available() + header.getCompressed_page_size();
    PageExtent page = new PageExtent(offset, (int) bytes, header);
    require(
        header.getCompressed_page_size() >= 0 && page.bytes == bytes && page.isSensible(),
        "the page at byte " + offset + " is damaged");
    return page;
  }

  long end() {
    return offset + bytes;
  }

  /** Its size once it is decompressed. */
  int plainBytes() {
    return header.getUncompressed_page_size();
  }

  boolean dictionary() {
    return header.getType() == PageType.DICTIONARY_PAGE;
  }

  int values() {
    return switch (header.getType()) {
      case DATA_PAGE -> header.getData_page_header().getNum_values();
      case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values();
      case DICTIONARY_PAGE -> header.getDictionary_page_header().getNum_values();
      case INDEX_PAGE -> 0;
    };
  }

  /** Whether its levels come first, and are not compressed. */
  boolean hasPlainLevels() {
    return header.getType() == PageType.DATA_PAGE_V2;
  }

  Encoding encoding() {
    return switch (header.getType()) {
      case DATA_PAGE -> header.getData_page_header().getEncoding();
      case DATA_PAGE_V2 -> header.getData_page_header_v2().getEncoding();
      case DICTIONARY_PAGE, INDEX_PAGE -> Encoding.PLAIN;
    };
  }

  /**
   * Whether its rows' values are plain and of eight bytes. They are copied out at once, and never
   * from beyond the page's end, so such pages can share their buffers.
   */
  boolean holdsWords(ColumnSchema column) {
    return !dictionary()
        && encoding() == Encoding.PLAIN
        && (column.type() == PhysicalType.INT64 || column.type() == PhysicalType.DOUBLE);
  }

  /** The heap that its values take once they are decoded. */
  long decodedBytes(ColumnSchema column) {
    long levels =
        (long) values()
            * Integer.BYTES
            * (Integer.signum(column.maxDefinitionLevel())
                + Integer.signum(column.maxRepetitionLevel()));
    return levels
        + (ParquetField.holdsBytes(column)
            ? (long) values() * BYTES_PER_STRING + Math.max(bytes, plainBytes())
            : (long) values() * Long.BYTES);
  }

  /** What it takes besides, only while it is decoded: its bytes, and indexes into a dictionary. */
  long decodingBytes() {
    return (long) bytes + plainBytes() + (long) values() * Integer.BYTES;
  }

  private boolean isSensible() {
    return plainBytes() >= 0 && values() >= 0 && (!dictionary() || values() <= plainBytes());
  }
}
