package org.accrete.formats.text;

import java.io.EOFException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;

/**
 * Cuts a text file into ranges of bytes, each from one {@link RecordBoundary} to the next. The
 * first wrong boundary follows a right one, so the range before it fails.
 */
public final class TextSplits {
  private static final long FEWEST_BYTES = 64 << 10;
  private static final long MOST_BYTES = 32 << 20;

  private final TextFile file;
  private final TextDialect dialect;
  private final FieldMapping mapping;
  private final TextHeader header;
  private final long firstRow;
  private final long splitBytes;

  private TextSplits(Path path, FileDirective directive, TextDialect dialect, long inputBytes) {
    this.dialect = dialect;
    file = TextFile.of(path);
    header = TextHeader.read(file, directive, dialect);
    mapping = FieldMapping.of(path, directive, dialect, header.names());
    firstRow = header.end();
    splitBytes = RowSource.splitSize(inputBytes, FEWEST_BYTES, MOST_BYTES);
  }

  /** The splits of one of an input's files, which have {@code inputBytes} in all. */
  public static List<FileSplit> of(
      Path path, FileDirective directive, TextDialect dialect, long inputBytes) {
    return new TextSplits(path, directive, dialect, inputBytes).splits();
  }

  private List<FileSplit> splits() {
    // In a small file, parallel reading is not worth refusing a quoted line end in an unread field.
    boolean recordsMaySpanLines =
        dialect.quoted()
            && (mapping.schema().types().contains(Type.SYMBOL) || file.size() < MOST_BYTES);
    List<FileSplit> splits = new ArrayList<>();
    header.trees().ifPresent(trees -> splits.add(new TreeCountCheck(file, header, trees)));
    if (!file.isSeekable() || recordsMaySpanLines) {
      splits.add(blocks -> read(firstRow, Long.MAX_VALUE, blocks));
      return splits;
    }
    for (long offset = firstRow; offset < file.size(); offset += splitBytes) {
      long start = offset;
      splits.add(blocks -> read(start, Math.min(file.size(), start + splitBytes), blocks));
    }
    return splits;
  }

  private void read(long from, long to, Consumer<RowBlock> blocks) {
    boolean isLast = to >= file.size();
    long start = from == firstRow ? from : RecordBoundary.near(from, file, dialect);
    long end = isLast || !dialect.quoted() ? to : RecordBoundary.near(to, file, dialect);
    BlockBuilder rows = new BlockBuilder(mapping.directive().readTypes(), blocks);
    RowParser parser = new RowParser(dialect, mapping, rows);
    file.read(
        start,
        lines -> {
          while (lines.offset() < end && lines.hasNext()) {
            // Gzipped text may be a thousand times its file's size, and must not give as many
            // blocks.
            long blockBytes = Math.clamp((lines.offset() - start) / 16, splitBytes, MOST_BYTES);
            parser.parse(lines, to == Long.MAX_VALUE ? lines.offset() + blockBytes : end);
            rows.flush();
          }
          if (dialect.quoted() && !isLast && Math.min(file.size(), lines.offset()) > end) {
            throw new BadFieldException(
                0,
                "the row before this line has line breaks in a very long quoted field, and the file"
                    + " is read in pieces",
                "Gzip the file, or also read a column as a symbol. It is then read in one piece.");
          }
          if (end != Long.MAX_VALUE && lines.offset() < end) {
            throw new EOFException();
          }
          parser.finish(lines);
          return rows;
        });
    if (isLast && file.isSeekable()) {
      UnendedLine.check(file, firstRow, dialect);
    }
  }
}
