package org.accrete.control.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.wire.StoredCodec;
import org.accrete.core.wire.Tag;

/**
 * One entry of the replicated log.
 *
 * @param version the version that it makes, from the one before and no other
 * @param author tells apart leaders, and one leader's terms
 * @param pieces in place of edits, one piece of a change that is too long for one entry; in a
 *     snapshot, those that have come of the next change
 */
public record LogEntry(
    @Tag(1) long version,
    @Tag(2) long author,
    @Tag(3) ClusterTime time,
    @Tag(4) CatalogueEdits edits,
    @Tag(5) List<Piece> pieces) {
  /** Well within what the log takes. */
  private static final int PIECE_BYTES = 4 << 20;

  /** A slice of an encoded {@link LogEntry}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Piece(
      @Tag(1) long author, @Tag(2) int index, @Tag(3) int count, @Tag(4) byte[] bytes) {}

  /** A whole change. */
  public LogEntry(long version, long author, ClusterTime time, CatalogueEdits edits) {
    this(version, author, time, edits, List.of());
  }

  /** The entries to append for this change, in order. Each is made only when it is asked for. */
  public Iterator<byte[]> encode() {
    byte[] whole = StoredCodec.encode(LogEntry.class, this);
    int count = Math.ceilDiv(whole.length, PIECE_BYTES);
    return IntStream.range(0, count)
        .mapToObj(index -> count == 1 ? whole : encodePiece(whole, index, count))
        .iterator();
  }

  static LogEntry join(List<Piece> pieces) {
    ByteBuffer whole =
        ByteBuffer.allocate(pieces.stream().mapToInt(piece -> piece.bytes.length).sum());
    pieces.forEach(piece -> whole.put(piece.bytes));
    return StoredCodec.decode(LogEntry.class, whole.array());
  }

  private byte[] encodePiece(byte[] whole, int index, int count) {
    int from = index * PIECE_BYTES;
    byte[] slice = Arrays.copyOfRange(whole, from, Math.min(whole.length, from + PIECE_BYTES));
    List<Piece> piece = List.of(new Piece(author, index, count, slice));
    return StoredCodec.encode(
        LogEntry.class, new LogEntry(version, author, time, CatalogueEdits.NONE, piece));
  }
}
