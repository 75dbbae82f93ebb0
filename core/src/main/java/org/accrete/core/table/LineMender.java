package org.accrete.core.table;

import static org.accrete.core.table.Lines.LINE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.ByteSink;

/** Does a {@link BlockMender}'s work for a run, whose {@link Lines} each carry their own check. */
final class LineMender {
  /** A search tries every bit of a line, which would take minutes for a file full of garbage. */
  private static final int MOST_FAILED_SEARCHES = 4096;

  private final Footer footer;
  private final List<BlockMender.Copy> copies;
  private int failedSearches;

  LineMender(Footer footer, List<BlockMender.Copy> copies) {
    this.footer = footer;
    this.copies = copies;
  }

  void mend(BlockMender.Output output) throws IOException {
    long lines = Lines.lines(footer.bodyBytes());
    ByteSink salts = new ByteSink();
    for (long first = 0; first < lines; first += Lines.FRAME_LINES) {
      int count = (int) Math.min(Lines.FRAME_LINES, lines - first);
      List<byte[]> frames = read(first * LINE_BYTES, count * LINE_BYTES);
      byte[] mended = new byte[count * LINE_BYTES];
      int salt =
          likeliestSalt(frames, read(lines * LINE_BYTES + salts.size(), Integer.BYTES), first);
      choose(frames, salt, first, mended);
      if (saltOf(mended) == salt) {
        Lines.toggleTags(mended, count, Lines.addRemainders(mended, count), first);
      }
      output.write(first * LINE_BYTES, MemorySegment.ofArray(mended));
      salts.putInt(salt);
    }
    output.write(lines * LINE_BYTES, MemorySegment.ofArray(salts.take()));
  }

  /** Whether each frame of the first copy gives the salt that is stored there. */
  boolean saltsMatch() {
    long lines = Lines.lines(footer.bodyBytes());
    for (long first = 0, at = lines * LINE_BYTES;
        first < lines;
        first += Lines.FRAME_LINES, at += Integer.BYTES) {
      int count = (int) Math.min(Lines.FRAME_LINES, lines - first);
      int stored = (int) Lines.INTS.get(read(at, Integer.BYTES).getFirst(), 0);
      if (saltOf(read(first * LINE_BYTES, count * LINE_BYTES).getFirst()) != stored) {
        return false;
      }
    }
    return true;
  }

  private List<byte[]> read(long position, int length) {
    List<byte[]> read = new ArrayList<>();
    for (BlockMender.Copy copy : copies) {
      read.add(new byte[length]);
      copy.read(position, MemorySegment.ofArray(read.getLast()));
    }
    return read;
  }

  /** The stored salts may be what is damaged, so it also tries those that the frames give. */
  private static int likeliestSalt(List<byte[]> frames, List<byte[]> stored, long first) {
    return Stream.concat(
            stored.stream().map(bytes -> (int) Lines.INTS.get(bytes, 0)),
            frames.stream().map(LineMender::saltOf))
        .distinct()
        .max(
            Comparator.comparingLong(
                salt -> frames.stream().mapToLong(frame -> soundLines(frame, salt, first)).sum()))
        .orElseThrow();
  }

  private static int saltOf(byte[] frame) {
    return Lines.addRemainders(frame.clone(), frame.length / LINE_BYTES);
  }

  private static long soundLines(byte[] frame, int salt, long first) {
    return IntStream.range(0, frame.length / LINE_BYTES)
        .filter(line -> isSound(frame, line * LINE_BYTES, Lines.tag(salt, first + line)))
        .count();
  }

  /** A line that nothing mends is left as the last copy has it. */
  private void choose(List<byte[]> frames, int salt, long first, byte[] mended) {
    for (int line = 0; line < mended.length / LINE_BYTES; line++) {
      int start = line * LINE_BYTES;
      int tag = Lines.tag(salt, first + line);
      BooleanSupplier isSound = () -> isSound(mended, start, tag);
      MemorySegment bytes = MemorySegment.ofArray(mended).asSlice(start, LINE_BYTES);
      if (!tryEach(frames, start, mended, isSound)
          && failedSearches < MOST_FAILED_SEARCHES
          && !tryEach(frames, start, mended, () -> BlockMender.flipOneBit(bytes, isSound))) {
        failedSearches++;
      }
    }
  }

  private static boolean tryEach(
      List<byte[]> frames, int start, byte[] mended, BooleanSupplier succeeds) {
    for (byte[] frame : frames) {
      System.arraycopy(frame, start, mended, start, LINE_BYTES);
      if (succeeds.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSound(byte[] frame, int start, int tag) {
    return (Lines.remainder(frame, start) ^ tag)
        == (int) Lines.INTS.get(frame, start + Lines.BODY_BYTES);
  }
}
