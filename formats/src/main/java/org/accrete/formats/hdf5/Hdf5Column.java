package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.CompoundDataType.CompoundDataMember;
import io.jhdf.object.datatype.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.ReaderGuard;
import org.jspecify.annotations.Nullable;

/** One value from each row of a dataset, read a slice at a time. */
public final class Hdf5Column {
  /** In place of a component, for a dataset with one dimension. */
  public static final int WHOLE = -1;

  private final ReaderGuard guard;
  private final Hdf5Dataset dataset;
  private final DataType type;
  private final Hdf5String strings;
  private final @Nullable Hdf5Number number;
  private final ColumnConversion conversion;
  private final int component;
  private final int memberOffset;
  private Hdf5Slice slice = Hdf5Slice.NONE;
  private @Nullable Hdf5Chunks chunks;

  /** Where the byte that masks the value lies in its row, if one does. */
  private OptionalInt maskOffset = OptionalInt.empty();

  /** The mask, if it is a dataset of its own. */
  private @Nullable Hdf5Column masking;

  public static Hdf5Column of(Hdf5Object dataset, int component, DeclaredColumn declared) {
    return new Hdf5Column(dataset, Optional.empty(), component, declared);
  }

  /** A column of a plain dataset, or one member of a compound one. */
  Hdf5Column(
      Hdf5Object object,
      Optional<CompoundDataMember> member,
      int component,
      DeclaredColumn declared) {
    guard = object.guard();
    dataset = object.dataset();
    type = object.elementType();
    strings = new Hdf5String(type, dataset.file());
    String place = object.path() + member.map(each -> "/" + each.getName()).orElse("");
    long[] shape = dataset.shape();
    if (component == WHOLE ? shape.length != 1 : (shape.length != 2 || component >= shape[1])) {
      throw object.error(
          place + " has the shape " + Arrays.toString(shape),
          "A column is a dataset with one dimension, or one component of two, such as"
              + " Position[0].");
    }
    this.component = Math.max(0, component);
    memberOffset = member.map(CompoundDataMember::getOffset).orElse(0);
    number = Hdf5Number.of(member.map(CompoundDataMember::getDataType).orElse(type)).orElse(null);
    if (number == null && (component != WHOLE || !Hdf5String.is(type))) {
      throw object.error(
          place + " holds something other than integers, floats or strings",
          "Choose another dataset, or a numeric member of a compound one, as Dataset/Member.");
    }
    if (number != null && (memberOffset < 0 || memberOffset > type.getSize() - number.size())) {
      throw object.error(place + " lies outside its row", FileErrors.COPY_AGAIN);
    }
    conversion =
        new ColumnConversion(
            guard.file(), place, number == null ? Type.SYMBOL : number.type(), declared);
  }

  /** Hides the values of the rows in which another member of the compound is true. */
  void maskWith(CompoundDataMember mask) {
    if (mask.getDataType().getSize() == 1
        && 0 <= mask.getOffset()
        && mask.getOffset() < type.getSize()) {
      maskOffset = OptionalInt.of(mask.getOffset());
    }
  }

  /** The same for a dataset of booleans, with one for each value or one for each row. */
  void maskWith(Hdf5Object mask) {
    if (!mask.isDataset()
        || Hdf5Number.of(mask.elementType()).filter(flag -> flag.size() == 1).isEmpty()) {
      return;
    }
    long[] shape = mask.dataset().shape();
    boolean byRow = Arrays.equals(shape, new long[] {rows()});
    if (byRow || Arrays.equals(shape, dataset.shape())) {
      masking = of(mask, byRow ? WHOLE : component, DeclaredColumn.strict(Type.NUMBER));
    }
  }

  /** The length of a dataset's second dimension, or 0 unless it has two. */
  public static long components(Hdf5Object dataset) {
    long[] shape = dataset.dataset().shape();
    return shape.length == 2 ? shape[1] : 0;
  }

  public String place() {
    return conversion.place();
  }

  public long rows() {
    return dataset.shape()[0];
  }

  /** The heap that reading these together takes: a slice of each, and two more for unpacking. */
  public static long heapBytes(List<Hdf5Column> columns) {
    LongSummaryStatistics slices =
        columns.stream()
            .flatMap(column -> Stream.concat(Stream.of(column), Stream.ofNullable(column.masking)))
            .mapToLong(Hdf5Column::sliceBytes)
            .summaryStatistics();
    return columns.isEmpty() ? 0 : slices.getSum() + 2 * slices.getMax();
  }

  /** No real slice is near the limit, which keeps sums from overflowing. */
  private long sliceBytes() {
    long[] shape = dataset.shape();
    long rowBytes = type.getSize() * Math.min(Integer.MAX_VALUE, shape.length == 1 ? 1 : shape[1]);
    long bytes =
        dataset.chunkShape().isPresent()
            ? guard.call(place(), () -> Hdf5Chunks.unpackedBytes(dataset, type.getSize()))
            : Hdf5Slice.CONTIGUOUS_BYTES + rowBytes;
    return Math.clamp(bytes, 0, Integer.MAX_VALUE);
  }

  /** The value in a row of a numeric column. Rows must be asked for in rising order. */
  public long value(long row) {
    Hdf5Number element = Objects.requireNonNull(number);
    if (row >= slice.endRow()) {
      slice = sliceContaining(row);
      slice.bytes().order(element.order());
    }
    if (maskOffset.isPresent()
        && slice.bytes().get(slice.position(row) + maskOffset.getAsInt()) != 0) {
      return conversion.masked(row);
    }
    return conversion.apply(element.read(slice.bytes(), slice.position(row) + memberOffset), row);
  }

  /** Copies the value of a row. Rows must be asked for in rising order. */
  void copy(long row, BlockBuilder rows, int column) {
    if (masking != null && masking.value(row) != 0) {
      rows.set(column, conversion.masked(row));
    } else if (number == null) {
      rows.setSymbol(column, string(row));
    } else {
      rows.set(column, value(row));
    }
  }

  private byte[] string(long row) {
    if (row >= slice.endRow()) {
      slice = sliceContaining(row);
    }
    return guard.call(place(), () -> strings.read(slice.bytes(), slice.position(row)));
  }

  private Hdf5Slice sliceContaining(long row) {
    slice = Hdf5Slice.NONE; // So that two are never held.
    return guard.call(
        place(),
        () -> {
          if (chunks == null && dataset.chunkShape().isPresent()) {
            chunks = new Hdf5Chunks(dataset, type.getSize());
          }
          return chunks == null
              ? Hdf5Slice.containing(dataset, type.getSize(), row, component)
              : chunks.containing(row, component);
        });
  }
}
