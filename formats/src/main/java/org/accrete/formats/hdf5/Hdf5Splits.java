package org.accrete.formats.hdf5;

import io.jhdf.HdfFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.rows.InputError;
import org.accrete.base.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.Directive;
import org.accrete.formats.common.Library;
import org.accrete.formats.common.Problems;
import org.accrete.formats.common.Split;

/** Cuts an HDF5 file's datasets, which must be equally long, into ranges of rows. */
public final class Hdf5Splits {
  private static final int FEWEST_ROWS = 8192;
  private static final int MOST_SPLITS = 1 << 20;

  private final Library library;
  private final Directive directive;
  private final Preset preset;

  private Hdf5Splits(Path file, Directive directive, Preset preset) {
    this.directive = directive;
    this.preset = preset;
    library =
        new Library(
            file,
            "HDF5",
            "If h5py can read it, copy just the datasets that you need to a new file (h5copy does"
                + " that) and load the copy. If not, it is damaged. "
                + Problems.COPY_AGAIN);
  }

  public static List<Split> of(Path file, Directive directive, Preset preset) {
    return new Hdf5Splits(file, directive, preset).splits();
  }

  private List<Split> splits() {
    int blockRows = RowSource.blockRows(directive.heading().arity());
    long rows = library.call("the file", () -> countRows(blockRows));
    long splitRows = RowSource.splitSize(rows, FEWEST_ROWS, blockRows);
    List<Split> splits = new ArrayList<>();
    for (long row = 0; row < rows; row += splitRows) {
      long from = row;
      long to = Math.min(rows, row + splitRows);
      splits.add(library.split("rows " + from + " to " + to, blocks -> read(from, to, blocks)));
    }
    return splits;
  }

  private long countRows(long blockRows) {
    try (HdfFile file = new HdfFile(library.file())) {
      List<Hdf5Column> columns = columns(file);
      for (Hdf5Column column : columns) {
        Hdf5Column first = columns.getFirst();
        if (column.rows() != first.rows()) {
          throw new InputError(
              library.file().toString(),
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
    try (HdfFile file = new HdfFile(library.file())) {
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
          library.file().toString(),
          "the file is cut short: it has " + file.size() + " of its " + promised + " bytes",
          Problems.COPY_AGAIN);
    }
    return new Hdf5Tree(library, file, preset).columns(directive);
  }
}
