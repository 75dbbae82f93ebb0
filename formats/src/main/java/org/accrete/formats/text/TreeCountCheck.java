package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileSplit;

/**
 * Checks that a consistent-trees file has the trees that it announces, and all of the last one. It
 * is a split with no rows, so that it runs once, and beside the splits that parse the file.
 */
record TreeCountCheck(TextFile file, TextHeader header, long announced) implements FileSplit {
  private static final byte[] MARKER = "#tree ".getBytes(US_ASCII);

  /**
   * The lines that begin a tree.
   *
   * @param last the offset of the last one
   * @param endsInLine whether the file's last line has no end
   */
  private record Markers(long count, long last, boolean endsInLine) {}

  static boolean isMarker(byte[] text, int at) {
    return Arrays.equals(text, at, at + MARKER.length, MARKER, 0, MARKER.length);
  }

  @Override
  public void read(Consumer<RowBlock> blocks) {
    Markers markers = file.read(header.end(), TreeCountCheck::markers);
    // Where the markers were stripped with the comments, there is nothing to count.
    boolean stripped = markers.count == 0 && file.read(header.end(), TreeCountCheck::hasRow);
    if (markers.count != announced && !stripped) {
      throw incomplete("its count says " + announced + " trees, and it has " + markers.count);
    }
    if (markers.endsInLine) {
      throw incomplete("its last line has no line end");
    }
    if (markers.count > 0 && file.read(markers.last, this::lacksHaloes)) {
      throw incomplete("its last tree lacks haloes");
    }
  }

  @Override
  public long countRows() {
    return 0;
  }

  private static Markers markers(LineBuffer lines) throws IOException {
    long count = 0;
    long last = 0;
    while (lines.hasNext()) {
      while (lines.advanceTo((byte) '#')) {
        if (isMarker(lines.text, lines.position)) {
          count++;
          last = lines.offset();
        }
        lines.position++;
      }
    }
    return new Markers(count, last, lines.suppliedLineEnd());
  }

  private static boolean hasRow(LineBuffer lines) throws IOException {
    return !lines.nextRecord(new FieldTokenizer(TextDialect.haloFinder())).isEmpty();
  }

  /** A tree has its root, and the progenitors that each of its rows counts. */
  private boolean lacksHaloes(LineBuffer lines) throws IOException {
    FieldTokenizer fields = new FieldTokenizer(TextDialect.haloFinder());
    int progenitors = header.names().indexOf("num_prog");
    long missing = 1;
    while (lines.hasNext()) {
      lines.position = lines.tokenizeInto(fields);
      if (!fields.blankFrom(0)) {
        String count =
            0 <= progenitors && progenitors < fields.count() ? fields.string(progenitors) : "";
        missing += (count.matches("\\d{1,9}") ? Long.parseLong(count) : 0) - 1;
      }
    }
    return missing > 0;
  }

  private InputError incomplete(String evidence) {
    return new InputError(
        file.path().toString(),
        "the file is cut short or was edited: " + evidence,
        FileErrors.COPY_AGAIN + " If you edited it, remove the line with the count of trees.");
  }
}
