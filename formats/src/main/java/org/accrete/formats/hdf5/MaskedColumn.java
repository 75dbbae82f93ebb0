package org.accrete.formats.hdf5;

import java.util.Arrays;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileErrors;

/** A column whose values are hidden where a dataset of booleans is true. */
record MaskedColumn(Hdf5Column values, Hdf5Column mask, ColumnConversion conversion)
    implements Hdf5Column {
  /** The mask must have a boolean for each value of its dataset, or for each row. */
  static Hdf5Column of(
      Hdf5Object dataset, int component, DeclaredColumn declared, Hdf5Object mask) {
    Hdf5Column values = Hdf5Column.of(dataset, component, declared);
    if (!mask.isDataset()
        || Hdf5Number.of(Hdf5View.typeOf(mask)).filter(flag -> flag.size() == 1).isEmpty()) {
      throw FileErrors.unfitMask(dataset.guard().file(), mask.path());
    }
    long[] shape = Hdf5View.shapeOf(mask);
    boolean byRow = Arrays.equals(shape, new long[] {values.rows()});
    if (!byRow && !Arrays.equals(shape, Hdf5View.shapeOf(dataset))) {
      throw FileErrors.unfitMask(dataset.guard().file(), mask.path());
    }
    return new MaskedColumn(
        values,
        Hdf5Column.of(mask, byRow ? WHOLE : component, DeclaredColumn.strict(Type.NUMBER)),
        new ColumnConversion(dataset.guard().file(), values.place(), declared.type(), declared));
  }

  @Override
  public String place() {
    return values.place();
  }

  @Override
  public long rows() {
    return values.rows();
  }

  @Override
  public long sliceBytes() {
    return values.sliceBytes() + mask.sliceBytes();
  }

  @Override
  public long value(long row) {
    if (mask.value(row) != 0) {
      throw conversion.error(row, "the value is masked", FileErrors.NAN_REMEDY);
    }
    return values.value(row);
  }

  @Override
  public int copy(long row, int most, BlockBuilder rows, int column) {
    if (mask.value(row) != 0) {
      conversion.putMissing("the value is masked", row, rows, column);
      return 1;
    }
    return values.copy(row, 1, rows, column);
  }

  @Override
  public void checkSources() {
    values.checkSources();
    mask.checkSources();
  }
}
