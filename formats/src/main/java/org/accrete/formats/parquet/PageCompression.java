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

  /** Fills {@code into} up to its limit, and returns it. */
  static ByteBuffer undo(CompressionCodec codec, ByteBuffer packed, ByteBuffer into)
      throws IOException {
    byte[] bytes = packed.array();
    int from = packed.arrayOffset() + packed.position();
    int length = packed.remaining();
    byte[] plain = into.array();
    int plainBytes = into.limit();
    switch (codec) {
      case UNCOMPRESSED -> {
        requireSize(length, plainBytes);
        packed.get(plain, 0, plainBytes);
      }
      case SNAPPY -> {
        NativeCodec.SNAPPY.load();
        // The native decoder writes as much as the stream says, whatever room there is.
        requireSize(Snappy.uncompressedLength(bytes, from, length), plainBytes);
        Snappy.uncompress(bytes, from, length, plain, 0);
      }
      case ZSTD -> {
        NativeCodec.ZSTANDARD.load();
        requireSize(
            Zstd.decompressByteArray(plain, 0, plainBytes, bytes, from, length), plainBytes);
      }
      case GZIP -> {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes, from, length))) {
          requireSize(in.readNBytes(plain, 0, plainBytes), plainBytes);
          require(in.read() < 0, "a page is longer than its header says");
        }
      }
      case LZ4_RAW -> Lz4.expand(packed, length, plain, 0, plainBytes);
      case LZ4 -> expandOldLz4(packed, plain, plainBytes);
      case LZO, BROTLI -> throw new IOException("its compression, " + codec + ", is not supported");
    }
    return into;
  }

  /**
   * Under this name some write one bare block. Hadoop writes frames: the plain size, and then as
   * many blocks as that takes, each after its packed size.
   */
  private static void expandOldLz4(ByteBuffer packed, byte[] plain, int plainBytes)
      throws IOException {
    try {
      Lz4.expand(packed.slice(), packed.remaining(), plain, 0, plainBytes);
    } catch (LZ4Exception _) {
      ByteBuffer frames = packed.slice();
      int done = 0;
      while (frames.hasRemaining()) {
        int count = frames.getInt();
        require(count >= 0 && count <= plainBytes - done, "a frame is larger than its page");
        for (int end = done + count; done < end; ) {
          done += Lz4.expandWithin(frames, frames.getInt(), plain, done, end - done);
        }
      }
      requireSize(done, plainBytes);
    }
  }

  private static void requireSize(long bytes, int plainBytes) throws IOException {
    require(bytes == plainBytes, "a page has another size than its header says");
  }
}
