package org.accrete.formats.hdf5;

import io.jhdf.HdfFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.ReaderGuard;

/** Cuts an HDF5 file's datasets, which must be equally long, into ranges of rows. */
public final class Hdf5Splits {
  private static final int FEWEST_ROWS = 8192;
  private static final int MOST_SPLITS = 1 << 20;

  private final ReaderGuard guard;
  private final FileDirective directive;
  private final TreeFormatPreset preset;

  private Hdf5Splits(Path file, FileDirective directive, TreeFormatPreset preset) {
    this.directive = directive;
    this.preset = preset;
    guard =
        new ReaderGuard(
            file,
            "HDF5",
            "If h5py can read it, copy just the datasets that you need to a new file (h5copy does"
                + " that) and load the copy. If not, it is damaged. "
                + FileErrors.COPY_AGAIN);
  }

  public static List<FileSplit> of(Path file, FileDirective directive, TreeFormatPreset preset) {
    return new Hdf5Splits(file, directive, preset).splits();
  }

  private List<FileSplit> splits() {
    int blockRows = RowSource.blockRows(directive.heading().arity());
    long rows = guard.call("the file", () -> countRows(blockRows));
    long splitRows = RowSource.splitSize(rows, FEWEST_ROWS, blockRows);
    List<FileSplit> splits = new ArrayList<>();
    for (long row = 0; row < rows; row += splitRows) {
      long from = row;
      long to = Math.min(rows, row + splitRows);
      splits.add(guard.split("rows " + from + " to " + to, blocks -> read(from, to, blocks)));
    }
    return splits;
  }

  private long countRows(long blockRows) {
    try (HdfFile file = new HdfFile(guard.file())) {
      List<Hdf5Column> columns = columns(file);
      for (Hdf5Column column : columns) {
        Hdf5Column first = columns.getFirst();
        if (column.rows() != first.rows()) {
          throw new InputError(
              guard.file().toString(),
              "%s has %d rows but %s has %d"
                  .formatted(first.place(), first.rows(), column.place(), column.rows()),
              "Load datasets of different lengths as different relations.");
        }
        if (column.rows() < 0 || column.rows() > MOST_SPLITS * blockRows) {
          throw new IllegalStateException("an absurd length");
        }
      }
      return columns.isEmpty() ? 0 : columns.getFirst().rows();
    }
  }

  private void read(long from, long to, Consumer<RowBlock> blocks) {
    try (HdfFile file = new HdfFile(guard.file())) {
      List<Hdf5Column> columns = columns(file);
      BlockBuilder rows = new BlockBuilder(directive.heading().types(), blocks);
      for (long row = from; row < to; row++) {
        for (int column = 0; column < columns.size(); column++) {
          columns.get(column).copy(row, rows, column);
        }
        rows.endRow();
      }
      rows.flush();
    }
  }

  private List<Hdf5Column> columns(HdfFile file) {
    long promised = file.getHdfBackingStorage().getSuperblock().getEndOfFileAddress();
    if (file.size() < promised) {
      throw new InputError(
          guard.file().toString(),
          "the file is cut short: it has " + file.size() + " of its " + promised + " bytes",
          FileErrors.COPY_AGAIN);
    }
    return new Hdf5Paths(guard, file, preset).columns(directive);
  }
}
