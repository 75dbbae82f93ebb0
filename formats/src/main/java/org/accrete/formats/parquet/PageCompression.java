package org.accrete.formats.parquet;

import static org.accrete.formats.parquet.ParquetFooter.require;

import com.github.luben.zstd.Zstd;
import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import org.accrete.formats.common.Lz4;
import org.xerial.snappy.Snappy;

/** Decompresses a page into exactly as many bytes as its header says, which have been reserved. */
final class PageCompression {
  private PageCompression() {}

  static byte[] undo(CompressionCodec codec, ByteBuffer packed, int plainBytes) throws IOException {
    byte[] bytes = packed.array();
    int from = packed.arrayOffset() + packed.position();
    int length = packed.remaining();
    byte[] plain = new byte[plainBytes];
    switch (codec) {
      case UNCOMPRESSED -> {
        requireSize(length, plain);
        packed.get(plain);
      }
      case SNAPPY -> {
        // The native decoder writes as much as the stream says, whatever room there is.
        requireSize(Snappy.uncompressedLength(bytes, from, length), plain);
        Snappy.uncompress(bytes, from, length, plain, 0);
      }
      case ZSTD ->
          requireSize(Zstd.decompressByteArray(plain, 0, plainBytes, bytes, from, length), plain);
      case GZIP -> {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes, from, length))) {
          requireSize(in.readNBytes(plain, 0, plainBytes), plain);
          require(in.read() < 0, "a page is longer than its header says");
        }
      }
      case LZ4_RAW -> Lz4.expand(packed, length, plain, 0, plainBytes);
      case LZ4 -> expandOldLz4(packed, plain);
      case LZO, BROTLI -> throw new IOException("its compression, " + codec + ", is not supported");
    }
    return plain;
  }

  /**
   * Under this name some write one bare block. Hadoop writes frames: the plain size, and then as
   * many blocks as that takes, each after its packed size.
   */
  private static void expandOldLz4(ByteBuffer packed, byte[] plain) throws IOException {
    try {
      Lz4.expand(packed.slice(), packed.remaining(), plain, 0, plain.length);
    } catch (LZ4Exception _) {
      ByteBuffer frames = packed.slice();
      int done = 0;
      while (frames.hasRemaining()) {
        int count = frames.getInt();
        require(count >= 0 && count <= plain.length - done, "a frame is larger than its page");
        for (int end = done + count; done < end; ) {
          done += Lz4.expandWithin(frames, frames.getInt(), plain, done, end - done);
        }
      }
      requireSize(done, plain);
    }
  }

  private static void requireSize(long bytes, byte[] plain) throws IOException {
    require(bytes == plain.length, "a page has another size than its header says");
  }
}
