package org.accrete.formats.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.ReaderGuard;

/** Cuts a Parquet file into runs of row groups. Only the chosen columns are read. */
public final class ParquetSplits {

  /** Splits are read side by side, so one need not spread over more threads. */
  private static final int DECODING_THREADS = 1;

  /** Consecutive row groups, which end before an offset. */
  private record RowGroupRange(
      List<RowGroup> groups, long toByte, long firstRow, long rows, long blockRows) {}

  private final ReaderGuard guard;
  private final FileDirective directive;

  private ParquetSplits(Path file, FileDirective directive) {
    this.directive = directive;
    guard =
        new ReaderGuard(
            file, "Parquet", "Check that it was written whole. " + FileErrors.COPY_AGAIN);
  }

  /** {@code inputBytes} is the size of all the input's files: a larger input gets larger splits. */
  public static List<FileSplit> of(Path file, FileDirective directive, long inputBytes) {
    ParquetSplits parquet = new ParquetSplits(file, directive);
    return parquet.guard.call("the file", () -> parquet.ranges(inputBytes)).stream()
        .map(parquet::split)
        .toList();
  }

  private FileSplit split(RowGroupRange range) {
    return guard.split(
        "rows " + range.firstRow + " to " + (range.firstRow + range.rows),
        blocks -> read(range, blocks));
  }

  private List<RowGroupRange> ranges(long inputBytes) throws IOException {
    ParquetLengthCheck.footer(guard.file());
    try (HardwoodContext context = HardwoodContext.create(DECODING_THREADS);
        ParquetFileReader file = ParquetFileReader.open(InputFile.of(guard.file()), context)) {
      double files = (double) inputBytes / Files.size(guard.file());
      long blockRows =
          RowSource.splitSize(
              (long) (files * (double) file.getFileMetaData().numRows()),
              FileSplit.FEWEST_ROWS,
              RowSource.blockRows(columns(file).size()));
      List<RowGroup> groups =
          file.getFileMetaData().rowGroups().stream()
              .filter(group -> group.numRows() != 0)
              .toList();
      List<RowGroupRange> ranges = new ArrayList<>();
      int first = 0;
      long firstRow = 0;
      long rows = 0;
      for (int next = 1; next <= groups.size(); next++) {
        rows += groups.get(next - 1).numRows();
        if (next == groups.size() || rows + groups.get(next).numRows() > blockRows) {
          long toByte = next == groups.size() ? Long.MAX_VALUE : start(groups.get(next));
          ranges.add(
              new RowGroupRange(groups.subList(first, next), toByte, firstRow, rows, blockRows));
          first = next;
          firstRow += rows;
          rows = 0;
        }
      }
      expectRows(firstRow, file.getFileMetaData().numRows());
      return ranges;
    }
  }

  private void read(RowGroupRange range, Consumer<RowBlock> blocks) throws IOException {
    try (HardwoodContext context = HardwoodContext.create(DECODING_THREADS);
        ParquetFileReader file = ParquetFileReader.open(InputFile.of(guard.file()), context)) {
      List<ParquetColumn> columns = columns(file);
      for (RowGroup group : range.groups) {
        for (ParquetColumn column : columns) {
          ParquetLengthCheck.pages(
              guard.file(), group.columns().get(column.position()), group.numRows());
        }
      }
      String[] names = columns.stream().map(ParquetColumn::name).distinct().toArray(String[]::new);
      try (ColumnReaders batch =
          file.buildColumnReaders(ColumnProjection.columns(names))
              .filter(RowGroupPredicate.byteRange(start(range.groups.getFirst()), range.toByte))
              .build()) {
        expectRows(copy(batch, columns, range, blocks), range.rows);
      }
    }
  }

  private long copy(
      ColumnReaders batch,
      List<ParquetColumn> columns,
      RowGroupRange range,
      Consumer<RowBlock> blocks) {
    BlockBuilder rows = new BlockBuilder(directive.schema().types(), blocks);
    long copied = 0;
    long sinceFlush = 0;
    while (batch.nextBatch()) {
      for (ParquetColumn column : columns) {
        column.load(batch.getColumnReader(column.name()), range.firstRow + copied);
      }
      int count = batch.getRecordCount();
      for (int row = 0; row < count; row++) {
        for (int column = 0; column < columns.size(); column++) {
          columns.get(column).copy(row, rows, column);
        }
        rows.endRow();
        if (++sinceFlush == range.blockRows) {
          rows.flush();
          sinceFlush = 0;
        }
      }
      copied += count;
    }
    rows.flush();
    return copied;
  }

  private List<ParquetColumn> columns(ParquetFileReader file) {
    List<ColumnSchema> stored = file.getFileSchema().getColumns();
    ColumnNames names =
        new ColumnNames(
            guard.file(), stored.stream().map(column -> column.fieldPath().toString()).toList());
    List<String> wanted = directive.wantedColumns();
    ParquetEncoder.requireColumns(directive);
    return IntStream.range(0, wanted.size())
        .mapToObj(i ->
            new ParquetColumn(
                guard.file(), stored.get(names.findOrCount(wanted.get(i))), directive.declared(i)))
        .toList();
  }

  private static long start(RowGroup group) {
    return group.columns().stream().mapToLong(ColumnChunk::chunkStartOffset).min().orElseThrow();
  }

  private static void expectRows(long found, long promised) throws IOException {
    ParquetLengthCheck.require(
        found == promised, "it has " + found + " rows where its footer says " + promised);
  }
}
