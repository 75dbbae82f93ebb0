package org.accrete.storage.files;

import static org.accrete.storage.files.ParityStripe.STRIPE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.accrete.core.table.BlockMender;
import org.accrete.core.table.Part;

/**
 * The file that lets a lone copy of a part survive a bad page: a {@link ParityStripe} for each of
 * its stripes, and then a CRC-32C of them all. It is made from the part alone, on the part's own
 * node, so it can always be made again and nothing trusts it.
 */
final class ParityFile {
  /** Reads a file, or fails. */
  interface Input {
    void read(long position, MemorySegment into) throws IOException;
  }

  private ParityFile() {}

  static long bytes(Part part) {
    return offset(part.bytes())
        + ParityStripe.encodedBytes((int) (part.bytes() % STRIPE_BYTES))
        + Integer.BYTES;
  }

  /** Says false, and leaves the file unfinished, if what it read was not the part. */
  static boolean write(Part part, Input contents, BlockMender.Output output) throws IOException {
    Writer writer = new Writer(part, output);
    for (long at = 0; at < part.bytes(); at += STRIPE_BYTES) {
      writer.addStripe(contents);
    }
    return writer.finish();
  }

  /** Writes the file stripe by stripe, for a part that is itself still being written. */
  static final class Writer {
    private final Part part;
    private final BlockMender.Output output;
    private final CRC32C ofPart = new CRC32C();
    private final CRC32C own = new CRC32C();
    private final byte[] stripe;
    private long at;

    Writer(Part part, BlockMender.Output output) {
      this.part = part;
      this.output = output;
      stripe = new byte[length(part, 0)];
    }

    void addStripe(Input contents) throws IOException {
      int length = length(part, at);
      contents.read(at, MemorySegment.ofArray(stripe).asSlice(0, length));
      ofPart.update(stripe, 0, length);
      byte[] encoded = ParityStripe.encode(stripe, length);
      own.update(encoded);
      output.write(offset(at), MemorySegment.ofArray(encoded));
      at += length;
    }

    /** Says false, and leaves the file unfinished, if the stripes were not the part. */
    boolean finish() throws IOException {
      if (at != part.bytes() || (int) ofPart.getValue() != part.checksum()) {
        return false;
      }
      byte[] end = ByteBuffer.allocate(Integer.BYTES).putInt((int) own.getValue()).array();
      output.write(bytes(part) - end.length, MemorySegment.ofArray(end));
      return true;
    }
  }

  static boolean isSound(Part part, Input parity) throws IOException {
    long end = bytes(part) - Integer.BYTES;
    CRC32C own = new CRC32C();
    byte[] buffer = new byte[Math.clamp(end, Integer.BYTES, STRIPE_BYTES)];
    for (long at = 0; at < end; at += buffer.length) {
      int length = (int) Math.min(buffer.length, end - at);
      parity.read(at, MemorySegment.ofArray(buffer).asSlice(0, length));
      own.update(buffer, 0, length);
    }
    parity.read(end, MemorySegment.ofArray(buffer).asSlice(0, Integer.BYTES));
    return ByteBuffer.wrap(buffer).getInt() == (int) own.getValue();
  }

  /** Writes out {@code copy}, with each of its bad pages mended that can be. */
  static void mend(
      Part part,
      BlockMender.Copy copy,
      BlockMender.Copy other,
      BlockMender.Copy parity,
      BlockMender.Output output)
      throws IOException {
    for (long at = 0; at < part.bytes(); at += STRIPE_BYTES) {
      int length = length(part, at);
      byte[] stripe = read(copy, at, length);
      ParityStripe.mend(
          stripe,
          read(other, at, length),
          read(parity, offset(at), ParityStripe.encodedBytes(length)));
      output.write(at, MemorySegment.ofArray(stripe));
    }
  }

  private static byte[] read(BlockMender.Copy copy, long position, int length) {
    byte[] bytes = new byte[length];
    copy.read(position, MemorySegment.ofArray(bytes));
    return bytes;
  }

  /** Where the parity begins of the stripe that holds this position. */
  private static long offset(long position) {
    return position / STRIPE_BYTES * ParityStripe.encodedBytes(STRIPE_BYTES);
  }

  private static int length(Part part, long position) {
    return (int) Math.min(STRIPE_BYTES, part.bytes() - position);
  }
}
