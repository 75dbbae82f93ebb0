package org.accrete.formats.hdf5;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileSplit;

/** Cuts an HDF5 file's datasets, which must be equally long, into ranges of rows. */
public record Hdf5Splits(Path path, FileDirective directive, TreeFormatPreset preset) {
  private static final int MOST_SPLITS = 1 << 20;

  /** The rows from one position up to another. */
  private record Range(Hdf5Splits file, long from, long to) implements FileSplit {
    @Override
    public void read(Consumer<RowBlock> blocks) {
      file.read(from, to, blocks);
    }

    @Override
    public long heapBytes() {
      return file.using(paths -> Hdf5Column.heapBytes(paths.columns()));
    }

    @Override
    public int mostBlockRows() {
      return (int) (to - from);
    }

    @Override
    public long countRows() {
      return to - from;
    }
  }

  public List<FileSplit> splits() {
    return preset.equals(TreeFormatPreset.GALACTICUS)
        ? ExpansionFactors.splits(
            directive, columnNames(), stored -> new Hdf5Splits(path, stored, preset).ranges())
        : ranges();
  }

  public List<String> columnNames() {
    return using(Hdf5Paths::namesInGroup);
  }

  private List<FileSplit> ranges() {
    int blockRows = RowSource.blockRows(directive.schema().arity());
    long rows = using(paths -> countRows(paths.columns(), blockRows));
    long splitRows = RowSource.splitSize(rows, FileSplit.FEWEST_ROWS, blockRows);
    List<FileSplit> splits = new ArrayList<>();
    for (long row = 0; row < rows; row += splitRows) {
      splits.add(new Range(this, row, Math.min(rows, row + splitRows)));
    }
    return splits;
  }

  /** Whether the file has none of the directive's datasets, as an empty chunk has none. */
  public boolean lacksEveryColumn() {
    return !using(Hdf5Paths::hasAnyColumn);
  }

  /** The {@link Number} or the bytes of a string, at a path such as {@code Header/MassTable[1]}. */
  public Object attribute(String attribute) {
    return using(paths -> paths.attribute(attribute));
  }

  private long countRows(List<Hdf5Column> columns, long blockRows) {
    for (Hdf5Column column : columns) {
      column.checkSources();
      Hdf5Column first = columns.getFirst();
      if (column.rows() != first.rows()) {
        throw new InputError(
            path.toString(),
            "%s has %d rows but %s has %d"
                .formatted(first.place(), first.rows(), column.place(), column.rows()),
            "Load datasets of different lengths as different relations.");
      }
      if (column.rows() < 0 || column.rows() > MOST_SPLITS * blockRows) {
        throw new InputError(
            path.toString(), column.place() + " has an impossible length", FileErrors.COPY_AGAIN);
      }
    }
    return columns.isEmpty() ? 0 : columns.getFirst().rows();
  }

  private void read(long from, long to, Consumer<RowBlock> blocks) {
    try (Hdf5File file = Hdf5File.open(path)) {
      List<Hdf5Column> columns = new Hdf5Paths(file.root(), directive, preset).columns();
      BlockBuilder rows = new BlockBuilder(directive.readTypes(), blocks);
      rows.add(
          from,
          to,
          columns.size(),
          (column, row, most) -> columns.get(column).copy(row, most, rows, column));
      rows.flush();
    }
  }

  <T> T using(Function<Hdf5Paths, T> use) {
    try (Hdf5File file = Hdf5File.open(path)) {
      return use.apply(new Hdf5Paths(file.root(), directive, preset));
    }
  }
}
