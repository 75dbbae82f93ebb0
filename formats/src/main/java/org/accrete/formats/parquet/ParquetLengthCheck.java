package org.accrete.formats.parquet;

import dev.hardwood.metadata.ColumnChunk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Checks a file's lengths before the reading library sees them. Given one that is too large, the
 * library allocates as much as it says, or waits for ever for bytes beyond the end.
 */
final class ParquetLengthCheck {
  private static final int TRAILER_BYTES = 8;
  private static final int LONGEST_HEADER_BYTES = 64 << 10;

  /** Writers aim for a megabyte, but some put a whole row group's column in one page. */
  private static final long LARGEST_PAGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private ParquetLengthCheck() {}

  static void footer(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long trailer = file.length() - TRAILER_BYTES;
      require(trailer > 0, "it is too short");
      file.seek(trailer);
      int length = Integer.reverseBytes(file.readInt());
      byte[] magic = new byte[ParquetEncoder.MAGIC.length];
      file.readFully(magic);
      require(Arrays.equals(magic, ParquetEncoder.MAGIC), "it does not end with Parquet's mark");
      require(
          length > 0 && length < Math.min(trailer, LARGEST_PAGE_BYTES), "its footer is damaged");
      byte[] footer = new byte[length];
      file.seek(trailer - length);
      file.readFully(footer);
      Util.readFileMetaData(new ByteArrayInputStream(footer), length);
    }
  }

  /** The chunk's pages must fill it exactly, and hold one value for each of its group's rows. */
  static void pages(Path path, ColumnChunk chunk, long rows) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      long at = chunk.chunkStartOffset();
      long end = at + chunk.metaData().totalCompressedSize();
      require(at > 0 && at < end && end < file.size(), "a column lies outside the file");
      long values = 0;
      while (at < end) {
        ByteBuffer window = ByteBuffer.allocate((int) Math.min(end - at, LONGEST_HEADER_BYTES));
        file.read(window, at);
        InputStream in = new ByteArrayInputStream(window.array());
        PageHeader page = Util.readPageHeader(in);
        require(
            isSensible(page), "the page at byte " + at + " is damaged, or too large for memory");
        values += values(page);
        at += (long) window.capacity() - in.available() + page.getCompressed_page_size();
      }
      require(
          at == end && values == rows && chunk.metaData().numValues() == rows,
          "the pages of " + chunk.metaData().pathInSchema() + " disagree with the footer");
    }
  }

  private static boolean isSensible(PageHeader page) {
    long plainBytes = page.getUncompressed_page_size();
    return page.getCompressed_page_size() >= 0
        && plainBytes >= 0
        && plainBytes <= LARGEST_PAGE_BYTES
        && values(page) >= 0
        && values(page) <= LARGEST_PAGE_BYTES / Long.BYTES
        && (!page.isSetDictionary_page_header()
            || page.getDictionary_page_header().getNum_values() <= plainBytes);
  }

  private static long values(PageHeader page) {
    return switch (page.getType()) {
      case DATA_PAGE -> page.getData_page_header().getNum_values();
      case DATA_PAGE_V2 -> page.getData_page_header_v2().getNum_values();
      case DICTIONARY_PAGE, INDEX_PAGE -> 0;
    };
  }

  static void require(boolean condition, String otherwise) throws IOException {
    if (!condition) {
      throw new IOException(otherwise);
    }
  }
}
