package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.ArrayDataType;
import io.jhdf.object.datatype.CompoundDataType.CompoundDataMember;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FloatingPoint;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.ReaderGuard;
import org.jspecify.annotations.Nullable;

/** One value from each row of a dataset, read a slice at a time. */
final class StoredColumn implements Hdf5Column {
  private final ReaderGuard guard;
  private final Hdf5Dataset dataset;
  private final DataType type;
  private final Hdf5String strings;
  private final @Nullable Hdf5Number number;
  private final ColumnConversion conversion;
  private final int component;
  private final int memberOffset;
  private int stretch = 1;
  private Hdf5Slice slice = Hdf5Slice.NONE;
  private @Nullable Hdf5Chunks chunks;

  /** Where the byte that masks the value lies in its row, if one does. */
  private OptionalInt maskOffset = OptionalInt.empty();

  /** A column of a plain dataset, or one member of a compound one. */
  StoredColumn(
      Hdf5Object object,
      Optional<CompoundDataMember> member,
      int component,
      DeclaredColumn declared) {
    guard = object.guard();
    dataset = object.dataset();
    type = object.elementType();
    String place = object.path() + member.map(each -> "/" + each.getName()).orElse("");
    DataType held = member.map(CompoundDataMember::getDataType).orElse(type);
    long[] shape = Hdf5Shapes.shapeOf(dataset.shape(), held);
    Hdf5Shapes.requireComponent(object, place, shape, component);
    DataType value = Hdf5Shapes.valueType(held);
    boolean isInElement = held instanceof ArrayDataType;
    this.component = isInElement ? 0 : Math.max(0, component);
    long offset =
        member.map(CompoundDataMember::getOffset).orElse(0)
            + (isInElement ? (long) component * value.getSize() : 0);
    strings = new Hdf5String(value, dataset.file());
    number = Hdf5Number.of(value).orElse(null);
    if (number == null && !Hdf5String.is(value)) {
      throw object.error(
          place + " holds something other than integers, floats or strings",
          "Choose another dataset, or a member of a compound one, as Dataset/Member.");
    }
    if (offset < 0 || offset > type.getSize() - value.getSize()) {
      throw object.error(place + " lies outside its row", FileErrors.COPY_AGAIN);
    }
    memberOffset = (int) offset;
    conversion =
        new ColumnConversion(
            guard.file(),
            place,
            number == null ? Type.SYMBOL : number.type(),
            value instanceof FloatingPoint real
                ? Math.min(Double.PRECISION, real.getMantissaSize() + 1)
                : Double.PRECISION,
            declared);
  }

  /** Hides the values of the rows in which another member of the compound is true. */
  void maskWith(CompoundDataMember mask, int element) {
    int offset =
        mask.getOffset() + (mask.getDataType() instanceof ArrayDataType ? Math.max(0, element) : 0);
    if (Hdf5Shapes.valueType(mask.getDataType()).getSize() != 1
        || offset < 0
        || offset >= Math.min(type.getSize(), mask.getOffset() + mask.getDataType().getSize())) {
      throw FileErrors.unfitMask(conversion.file(), mask.getName());
    }
    maskOffset = OptionalInt.of(offset);
  }

  @Override
  public String place() {
    return conversion.place();
  }

  @Override
  public long rows() {
    return dataset.shape()[0];
  }

  /** No real slice is near the limit, which keeps sums from overflowing. */
  @Override
  public long sliceBytes() {
    long[] shape = dataset.shape();
    long rowBytes = type.getSize() * Math.min(Integer.MAX_VALUE, shape.length == 1 ? 1 : shape[1]);
    long bytes =
        dataset.chunkShape().isPresent()
            ? guard.call(place(), () -> Hdf5Chunks.unpackedBytes(dataset, type.getSize()))
            : Hdf5Slice.CONTIGUOUS_BYTES + rowBytes;
    return Math.clamp(bytes, 0, Integer.MAX_VALUE);
  }

  @Override
  public long value(long row) {
    Hdf5Number element = Objects.requireNonNull(number);
    seek(row);
    return conversion.apply(element.read(slice.bytes(), slice.position(row) + memberOffset), row);
  }

  @Override
  public int copy(long row, int most, BlockBuilder rows, int column) {
    seek(row);
    int at = slice.position(row);
    if (maskOffset.isPresent() && slice.bytes().get(at + maskOffset.getAsInt()) != 0) {
      conversion.putMissing("the value is masked", row, rows, column);
    } else if (number == null) {
      rows.setSymbol(
          column, guard.call(place(), () -> strings.read(slice.bytes(), at + memberOffset)));
    } else {
      // Values are decoded only a little beyond the last stretch, in case the next is short too.
      int count =
          maskOffset.isPresent()
              ? 1
              : (int) Math.min(Math.min(most, 2 * stretch), slice.endRow() - row);
      number.readAll(slice.bytes(), at + memberOffset, slice.stride(), count, rows.scratch());
      stretch = conversion.putAll(rows.scratch(), 0, count, row, rows, column);
      return stretch;
    }
    return 1;
  }

  private void seek(long row) {
    if (row >= slice.endRow()) {
      slice = sliceContaining(row);
      if (number != null) {
        slice.bytes().order(number.order());
      }
    }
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
