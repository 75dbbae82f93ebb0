package org.accrete.formats.parquet;

import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a file's pages, one at a time and only when asked. The library's own readers are not
 * used: they work ahead, in batches of rows, and no setting bounds the heap that this takes.
 */
final class PageReader implements AutoCloseable {
  private interface Decoding<T> {
    T of(ByteBuffer page) throws IOException;
  }

  private final FileChannel file;

  /** The library keeps buffers for each thread, so it gets a thread that ends with this reader. */
  private final HardwoodContextImpl context = HardwoodContextImpl.create(1);

  PageReader(FileChannel file) {
    this.file = file;
  }

  Dictionary dictionary(PageExtent page, ColumnSchema column, ColumnMetaData chunk)
      throws IOException {
    return decode(page, bytes -> DictionaryParser.parse(bytes, column, chunk, context));
  }

  Page values(
      PageExtent page, ColumnSchema column, ColumnMetaData chunk, @Nullable Dictionary dictionary)
      throws IOException {
    PageDecoder decoder = new PageDecoder(chunk, column, context.decompressorFactory());
    return decode(page, bytes -> decoder.decodePage(bytes, dictionary));
  }

  PrefixedStrings prefixedStrings(PageExtent page, ColumnSchema column, ColumnMetaData chunk)
      throws IOException {
    int bodyBytes = page.header().getCompressed_page_size();
    return decode(
        page,
        bytes ->
            PrefixedStrings.of(
                page,
                bytes.slice(page.bytes() - bodyBytes, bodyBytes),
                context.decompressorFactory().getDecompressor(chunk.codec()),
                column.maxDefinitionLevel()));
  }

  /** Not mapped: a file that shrinks under a native decompressor would end the process. */
  private <T> T decode(PageExtent page, Decoding<T> decoding) throws IOException {
    try {
      return context
          .executor()
          .submit(() -> {
            try (Arena arena = Arena.ofConfined()) {
              ByteBuffer bytes = arena.allocate(page.bytes()).asByteBuffer();
              return decoding.of(ParquetFooter.fill(bytes, file, page.offset()));
            }
          })
          .get();
    } catch (ExecutionException e) {
      throw new IOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("reading was interrupted");
    }
  }

  @Override
  public void close() {
    context.close();
  }
}
