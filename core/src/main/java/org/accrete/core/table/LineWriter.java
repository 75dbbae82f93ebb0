package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.accrete.core.columns.ByteSink;

/** Writes a body as {@link Lines}, a frame at a time. */
final class LineWriter {
  private final Consumer<MemorySegment> output;
  private final CRC32C crcSoFar = new CRC32C();
  private final ByteSink salts = new ByteSink();
  private byte[] frame = new byte[8 * Lines.LINE_BYTES];
  private long firstLine;
  private long position;

  /** The output may use each segment only until it returns. */
  LineWriter(Consumer<MemorySegment> output) {
    this.output = output;
  }

  /** How long the body is so far. */
  long position() {
    return position;
  }

  void write(byte[] bytes, int length) {
    for (int done = 0, some; done < length; done += some) {
      int filled = (int) (position - firstLine * Lines.BODY_BYTES);
      some = Math.min(length - done, Lines.FRAME_LINES * Lines.BODY_BYTES - filled);
      int lines = Math.ceilDiv(filled + some, Lines.BODY_BYTES);
      if (frame.length < lines * Lines.LINE_BYTES) {
        frame = Arrays.copyOf(frame, Lines.LINE_BYTES << KeyColumns.bitsFor(lines));
      }
      spread(bytes, done, some, filled);
      position += some;
      if (filled + some == Lines.FRAME_LINES * Lines.BODY_BYTES) {
        endFrame(lines);
      }
    }
  }

  private void spread(byte[] bytes, int from, int length, int filled) {
    int at = filled + filled / Lines.BODY_BYTES * Integer.BYTES;
    int head = Math.min(length, Lines.BODY_BYTES - filled % Lines.BODY_BYTES);
    System.arraycopy(bytes, from, frame, at, head);
    at += head + Integer.BYTES;
    int whole = (length - head) / Lines.BODY_BYTES;
    Lines.restride(bytes, from + head, Lines.BODY_BYTES, frame, at, Lines.LINE_BYTES, whole);
    int tail = (length - head) % Lines.BODY_BYTES;
    if (tail > 0) {
      System.arraycopy(bytes, from + length - tail, frame, at + whole * Lines.LINE_BYTES, tail);
    }
  }

  private void endFrame(int lines) {
    int salt = Lines.addRemainders(frame, lines);
    salts.putInt(salt);
    Lines.toggleTags(frame, lines, salt, firstLine);
    emit(frame, lines * Lines.LINE_BYTES);
    firstLine += lines;
  }

  private void emit(byte[] bytes, int length) {
    crcSoFar.update(bytes, 0, length);
    output.accept(MemorySegment.ofArray(bytes).asSlice(0, length));
  }

  /** Ends the file. */
  Footer finish() {
    long bodyBytes = position;
    int padding = (int) (Lines.lines(bodyBytes) * Lines.BODY_BYTES - bodyBytes);
    write(new byte[padding], padding);
    if (firstLine < Lines.lines(bodyBytes)) {
      endFrame((int) (Lines.lines(bodyBytes) - firstLine));
    }
    byte[] allSalts = salts.take();
    emit(allSalts, allSalts.length);
    Footer footer =
        new Footer(
            bodyBytes,
            Lines.FORMAT_VERSION,
            Lines.crc(allSalts, 0, allSalts.length),
            (int) crcSoFar.getValue());
    emit(footer.encode(), Footer.BYTES);
    return footer;
  }
}
