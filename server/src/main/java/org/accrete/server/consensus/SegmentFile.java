package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * One file of Ratis's log. Ratis's own reader cannot tell a file that is damaged from one that it
 * failed to read. This one is given the bytes.
 *
 * <p>A file is a header, entries and padding of zeros. An entry is its length as a varint, a {@link
 * LogEntryProto}, and the CRC-32C of both.
 *
 * @param last the index of its last entry, or {@link #OPEN} if it is still being written
 */
record SegmentFile(Path path, long first, long last) {
  private static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_([0-9]+)|([0-9]+)-([0-9]+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);

  /** Every entry begins with its term, which is protobuf field 1. */
  private static final byte TERM_TAG = 8;

  enum Condition {
    INTACT,
    /** It ends in part of an entry, as after a power cut during a write. */
    TORN,
    DAMAGED
  }

  /**
   * What can be read of a file.
   *
   * @param next the index after that of the last good entry
   * @param bytes where that entry ends
   */
  record Prefix(long next, int bytes, Condition condition) {}

  private record Frame(LogEntryProto entry, int end) {}

  /** The segments in a folder, in order. */
  static List<SegmentFile> in(Path folder) throws IOException {
    return LogFiles.list(folder).stream()
        .flatMap(file -> named(file).stream())
        .sorted(Comparator.comparingLong(SegmentFile::first))
        .toList();
  }

  boolean isOpen() {
    return last == OPEN;
  }

  /** The name that this file must have if it is cut short after an entry. */
  Path pathEndingAt(long index) {
    return isOpen() ? path : path.resolveSibling("log_" + first + "-" + index);
  }

  /** Takes the file's bytes, and hands on its good entries. */
  Prefix parse(byte[] bytes, Consumer<LogEntryProto> entries) {
    int differs = Arrays.mismatch(bytes, HEADER);
    if (differs >= 0 && differs < HEADER.length) {
      boolean unwritten = differs == bytes.length || bytes[differs] == 0;
      return new Prefix(first, 0, unwritten ? conditionOfRest(bytes, differs) : Condition.DAMAGED);
    }
    int at = HEADER.length;
    for (long next = first; next <= last; next++) {
      Optional<Frame> frame = frameAt(bytes, at);
      if (frame.isEmpty() || frame.get().entry().getIndex() != next) {
        return new Prefix(next, at, conditionOfRest(bytes, at));
      }
      entries.accept(frame.get().entry());
      at = frame.get().end();
    }
    return new Prefix(last + 1, at, Condition.INTACT);
  }

  /** A good entry behind a bad one suggests that the bad one was once whole, and acknowledged. */
  private Condition conditionOfRest(byte[] bytes, int from) {
    if (!isOpen()) {
      return Condition.DAMAGED;
    }
    if (IntStream.range(from, bytes.length).allMatch(at -> bytes[at] == 0)) {
      return Condition.INTACT;
    }
    return IntStream.range(from, bytes.length).anyMatch(at -> frameAt(bytes, at).isPresent())
        ? Condition.DAMAGED
        : Condition.TORN;
  }

  private static Optional<Frame> frameAt(byte[] bytes, int at) {
    if (at == bytes.length || bytes[at] == 0) {
      return Optional.empty();
    }
    try {
      CodedInputStream in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
      int length = in.readRawVarint32();
      int body = at + in.getTotalBytesRead();
      if (length <= 0 || length > bytes.length - body - Integer.BYTES || bytes[body] != TERM_TAG) {
        return Optional.empty();
      }
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, at, body + length - at);
      if (ByteBuffer.wrap(bytes).getInt(body + length) != (int) checksum.getValue()) {
        return Optional.empty();
      }
      LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, body, length);
      return Optional.of(new Frame(entry, body + length + Integer.BYTES));
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }

  static Optional<SegmentFile> named(Path file) {
    Matcher name = NAME.matcher(file.toFile().getName());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new SegmentFile(file, Long.parseLong(name.group(1)), OPEN)
            : new SegmentFile(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
  }
}
