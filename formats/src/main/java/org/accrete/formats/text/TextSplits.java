package org.accrete.formats.text;

import java.io.EOFException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;

/**
 * Cuts a text file into ranges of bytes. A split reads from the boundary in its range to the next
 * that {@link RecordBoundaries} finds, and is empty if its range has none.
 */
public final class TextSplits {
  private static final long FEWEST_BYTES = 64 << 10;
  private static final long MOST_BYTES = 32 << 20;

  private final TextFile file;
  private final TextDialect dialect;
  private final RecordBoundaries boundaries;
  private final FieldMapping mapping;
  private final TextHeader header;
  private final long firstRow;
  private final long splitBytes;

  private TextSplits(Path path, FileDirective directive, TextDialect dialect, long inputBytes) {
    this.dialect = dialect;
    file = TextFile.of(path);
    boundaries = new RecordBoundaries(file, dialect);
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
    // Searching for boundaries among quotes is worth it only in a large file of numbers.
    boolean isReadWhole =
        dialect.quoted()
            && (mapping.schema().types().contains(Type.SYMBOL) || file.size() < MOST_BYTES);
    List<FileSplit> splits = new ArrayList<>();
    header.trees().ifPresent(trees -> splits.add(new TreeCountCheck(file, header, trees)));
    if (!file.isSeekable() || isReadWhole) {
      splits.add(blocks -> read(firstRow, Long.MAX_VALUE, blocks));
      return splits;
    }
    for (long offset = firstRow; offset < file.size(); offset += splitBytes) {
      long from = offset;
      splits.add(blocks -> startIn(from).ifPresent(start -> read(start, endAfter(from), blocks)));
    }
    return splits;
  }

  private OptionalLong startIn(long range) {
    return range == firstRow
        ? OptionalLong.of(firstRow)
        : boundaries.near(range).stream()
            .filter(start -> start < Math.min(file.size(), range + splitBytes))
            .findFirst();
  }

  private long endAfter(long range) {
    for (long next = range + splitBytes; next < file.size(); next += splitBytes) {
      OptionalLong start = startIn(next);
      if (start.isPresent()) {
        return start.getAsLong();
      }
    }
    return file.size();
  }

  private void read(long start, long end, Consumer<RowBlock> blocks) {
    BlockBuilder rows = new BlockBuilder(mapping.directive().readTypes(), blocks);
    RowParser parser = new RowParser(dialect, mapping, rows);
    file.read(
        start,
        lines -> {
          while (lines.offset() < end && lines.hasNext()) {
            // Gzipped text may be a thousand times its file's size, and must not give as many
            // blocks.
            long blockBytes = Math.clamp((lines.offset() - start) / 16, splitBytes, MOST_BYTES);
            boolean nearsEnd = end - lines.offset() < blockBytes + FEWEST_BYTES;
            parser.parse(lines, nearsEnd ? end : lines.offset() + blockBytes);
            rows.flush();
          }
          if (end != Long.MAX_VALUE && lines.offset() < end) {
            throw new EOFException();
          }
          parser.finish(lines);
          return rows;
        });
    if (end >= file.size() && file.isSeekable()) {
      UnendedLine.check(file, firstRow, dialect);
    }
  }
}
