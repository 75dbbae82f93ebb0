package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.CompoundDataType;
import io.jhdf.object.datatype.DataType;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;

/**
 * A dataset, or a member of a compound one, whose values can be a column or a few.
 *
 * @param components how many each row has; 0 if it is no vector
 * @param isBoolean whether each value is a number of one byte, as h5py writes a boolean
 */
public record Hdf5Field(String name, Type type, long rows, long components, boolean isBoolean) {
  /**
   * The dataset or its members, but for those that hold neither numbers nor strings, nor vectors of
   * them.
   */
  public static List<Hdf5Field> of(String name, Hdf5Object dataset) {
    if (!dataset.isDataset()) {
      return List.of();
    }
    long[] shape = Hdf5View.shapeOf(dataset);
    DataType element = Hdf5View.typeOf(dataset);
    return element instanceof CompoundDataType compound
        ? compound.getMembers().stream()
            .flatMap(
                member -> of(name + "/" + member.getName(), shape, member.getDataType()).stream())
            .toList()
        : of(name, shape, element).stream().toList();
  }

  /** Only an unsigned integer of 64 bits may not fit a number. */
  private static Optional<Hdf5Field> of(String name, long[] dataset, DataType held) {
    long[] shape = Hdf5Shapes.shapeOf(dataset, held);
    DataType value = Hdf5Shapes.valueType(held);
    boolean isBoolean = Hdf5Number.of(value).filter(number -> number.size() == 1).isPresent();
    return Hdf5Number.of(value)
        .map(number ->
            number.type() == Type.UNSIGNED && number.size() < Long.BYTES
                ? Type.NUMBER
                : number.type())
        .or(() -> Optional.of(Type.SYMBOL).filter(_ -> Hdf5String.is(value)))
        .filter(_ -> shape.length == 1 || (shape.length == 2 && shape[1] > 0))
        .map(type ->
            new Hdf5Field(name, type, shape[0], shape.length == 1 ? 0 : shape[1], isBoolean));
  }
}
