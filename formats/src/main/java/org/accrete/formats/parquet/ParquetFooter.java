package org.accrete.formats.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.metadata.FileMetaData;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.accrete.formats.common.FileErrors;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Reads a file's footer. Its lengths are checked first, since the reading library allocates as much
 * as they say.
 */
final class ParquetFooter {
  private static final int TRAILER_BYTES = 8;
  private static final int PIECE_BYTES = 256 << 10;

  /** A footer takes about ten times its length once it is parsed. */
  private static final long LARGEST_BYTES = Runtime.getRuntime().maxMemory() / 24;

  /** The library's view of a file that is already open. */
  private record OpenFile(String name, FileChannel file) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      return fill(ByteBuffer.allocate(length), file, offset);
    }

    @Override
    public long length() throws IOException {
      return file.size();
    }

    @Override
    public void close() {}
  }

  private ParquetFooter() {}

  static FileMetaData read(Path name, FileChannel file) throws IOException {
    long trailerStart = file.size() - TRAILER_BYTES;
    require(trailerStart > 0, "it is too short");
    ByteBuffer trailer = fill(ByteBuffer.allocate(TRAILER_BYTES), file, trailerStart);
    int length = trailer.order(ByteOrder.LITTLE_ENDIAN).getInt();
    require(
        trailer.equals(ByteBuffer.wrap(ParquetEncoder.MAGIC)),
        "it does not end with Parquet's mark");
    require(length > 0 && length < trailerStart, "its footer is damaged");
    if (length > LARGEST_BYTES) {
      throw FileErrors.tooLargeForHeap(name, "its footer");
    }
    ByteBuffer footer = fill(ByteBuffer.allocate(length), file, trailerStart - length);
    var parsed = new org.apache.parquet.format.FileMetaData();
    parse(new ByteArrayInputStream(footer.array()), parsed);
    require(
        parsed.getSchema().stream()
            .allMatch(each -> each.getNum_children() < parsed.getSchemaSize()),
        "its footer is damaged");
    return ParquetMetadataReader.readMetadata(new OpenFile(name.toString(), file));
  }

  /** Reads one of Thrift's structures, in which nothing may be longer than the bytes at hand. */
  static void parse(InputStream in, TBase<?, ?> structure) throws IOException {
    try {
      structure.read(
          new TCompactProtocol(new TIOStreamTransport(in), in.available(), in.available()));
    } catch (TException _) {
      throw new IOException("a header or the footer is damaged");
    }
  }

  /** Fills an empty buffer from an offset, and returns it ready to be read. */
  static ByteBuffer fill(ByteBuffer buffer, FileChannel file, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      // The JDK reads through a buffer outside the heap, as large as the request.
      ByteBuffer piece = buffer.slice(buffer.position(), Math.min(buffer.remaining(), PIECE_BYTES));
      if (file.read(piece, offset + buffer.position()) < 0) {
        throw new EOFException("it is cut short");
      }
      buffer.position(buffer.position() + piece.position());
    }
    return buffer.flip();
  }

  static void require(boolean condition, String otherwise) throws IOException {
    if (!condition) {
      throw new IOException(otherwise);
    }
  }
}
