package org.accrete.formats.parquet;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.ReaderGuard;

/** Cuts a Parquet file into runs of row groups. Only the chosen columns are read. */
public final class ParquetSplits {
  /** A node reserves what a split needs. This also stops a command, which reserves nothing. */
  private static final long MOST_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** Consecutive row groups. */
  private final class Range implements FileSplit {
    private final List<RowGroup> groups;
    private final long firstRow;
    private final long rows;

    Range(List<RowGroup> groups, long firstRow, long rows) {
      this.groups = groups;
      this.firstRow = firstRow;
      this.rows = rows;
    }

    @Override
    public void read(Consumer<RowBlock> blocks) {
      guard.split(place(), this::copy).read(blocks);
    }

    @Override
    public long heapBytes() {
      return guard.call(place(), this::largestGroupBytes);
    }

    @Override
    public int mostBlockRows() {
      return (int) Math.min(rows, blockRows);
    }

    private String place() {
      return "rows " + firstRow + " to " + (firstRow + rows);
    }

    private long largestGroupBytes() throws IOException {
      long most = 0;
      try (FileChannel file = InputVersions.open(guard.file())) {
        for (RowGroup group : groups) {
          // A row that is too wide for a block's usual room is a group of its own in a backup.
          int copies = group.numRows() == 1 ? 3 : 1;
          most =
              Math.max(
                  most, copies * ParquetColumn.heapBytes(columns(file, group, new PageBuffers())));
        }
      }
      return most;
    }

    private void copy(Consumer<RowBlock> blocks) throws IOException {
      BlockBuilder builder = new BlockBuilder(types, mostBlockRows(), blocks);
      builder.expect(rows);
      try (FileChannel file = InputVersions.open(guard.file())) {
        PageBuffers buffers = new PageBuffers();
        long position = firstRow;
        for (RowGroup group : groups) {
          List<ParquetColumn> columns = columns(file, group, buffers);
          builder.add(
              position,
              position + group.numRows(),
              columns.size(),
              (column, row, most) -> columns.get(column).copy(row, most, builder, column));
          position += group.numRows();
        }
      }
      builder.flush();
    }

    private List<ParquetColumn> columns(FileChannel file, RowGroup group, PageBuffers buffers)
        throws IOException {
      List<ParquetColumn> columns = new ArrayList<>();
      for (ParquetField choice : chosen) {
        columns.add(new ParquetColumn(choice, file, group, buffers));
      }
      if (ParquetColumn.heapBytes(columns) > MOST_HEAP_BYTES) {
        throw FileErrors.tooLargeForHeap(guard.file(), "the pages of " + place());
      }
      return columns;
    }
  }

  private final ReaderGuard guard;
  private final List<Type> types;
  private final List<ParquetField> chosen;
  private final long blockRows;

  private ParquetSplits(
      ReaderGuard guard, FileDirective directive, FileMetaData footer, long inputRows) {
    this.guard = guard;
    types = directive.readTypes();
    chosen = ParquetField.choose(guard.file(), columnsOf(footer), directive);
    blockRows =
        RowSource.splitSize(inputRows, FileSplit.FEWEST_ROWS, RowSource.blockRows(types.size()));
  }

  /** {@code inputBytes} is the size of all the input's files: a larger input gets larger splits. */
  public static List<FileSplit> of(
      Path path, FileDirective directive, long inputBytes, TimeUnits units) {
    ReaderGuard guard = guard(path);
    return guard.call(
        "the file",
        () -> {
          try (FileChannel file = InputVersions.open(path)) {
            FileMetaData footer = ParquetFooter.read(path, file);
            double files = (double) inputBytes / (double) file.size();
            long inputRows = (long) (files * (double) footer.numRows());
            ParquetSplits splits = new ParquetSplits(guard, directive, footer, inputRows);
            Map<String, String> durations = ArrowDurations.unitsIn(footer);
            for (int column = 0; column < splits.chosen.size(); column++) {
              units.requireSame(
                  directive.schema().columns().get(column), splits.chosen.get(column), durations);
            }
            return splits.ranges(footer);
          }
        });
  }

  private List<FileSplit> ranges(FileMetaData footer) throws IOException {
    List<RowGroup> groups =
        footer.rowGroups().stream().filter(group -> group.numRows() != 0).toList();
    List<FileSplit> ranges = new ArrayList<>();
    int first = 0;
    long firstRow = 0;
    long rows = 0;
    for (int next = 1; next <= groups.size(); next++) {
      ParquetFooter.require(groups.get(next - 1).numRows() > 0, "its footer is damaged");
      rows += groups.get(next - 1).numRows();
      if (next == groups.size() || rows + groups.get(next).numRows() > blockRows) {
        ranges.add(new Range(groups.subList(first, next), firstRow, rows));
        first = next;
        firstRow += rows;
        rows = 0;
      }
    }
    ParquetFooter.require(
        firstRow == footer.numRows(),
        "it has " + firstRow + " rows where its footer says " + footer.numRows());
    return ranges;
  }

  public static List<String> columnNames(Path path) {
    return fromFooter(
        path, footer -> columnsOf(footer).stream().map(ParquetField::nameOf).toList());
  }

  public static boolean hasNoRows(Path path) {
    return fromFooter(
        path,
        footer ->
            footer.numRows() == 0
                && footer.rowGroups().stream().allMatch(group -> group.numRows() == 0));
  }

  private static <T> T fromFooter(Path path, Function<FileMetaData, T> use) {
    return guard(path)
        .call(
            "the file",
            () -> {
              try (FileChannel file = InputVersions.open(path)) {
                return use.apply(ParquetFooter.read(path, file));
              }
            });
  }

  static List<ColumnSchema> columnsOf(FileMetaData footer) {
    return FileSchema.fromSchemaElements(footer.schema()).getColumns();
  }

  static ReaderGuard guard(Path path) {
    return new ReaderGuard(
        path, "Parquet", "Check that it was written whole. " + FileErrors.COPY_AGAIN);
  }
}
