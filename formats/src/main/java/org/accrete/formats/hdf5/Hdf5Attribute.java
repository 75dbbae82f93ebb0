package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.jhdf.dataset.DatasetReader;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.message.DataSpace;
import io.jhdf.storage.HdfBackingStorage;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An attribute's message, cut into its parts. Only the name is parsed until the values are wanted.
 */
record Hdf5Attribute(
    String name, int flags, ByteBuffer typeBytes, ByteBuffer shapeBytes, ByteBuffer elements) {
  private static final int TYPE_IS_SHARED = 1;
  private static final int SHAPE_IS_SHARED = 2;

  /** The fourth byte of a dataspace of version 2 that has not even one element. */
  private static final int NULL_SPACE = 2;

  static Hdf5Attribute of(ByteBuffer message) {
    int version = message.get(0);
    if (version < 1 || version > 3) {
      throw new HdfException("an attribute has the unknown version " + version);
    }
    int alignment = version == 1 ? Long.BYTES : 1;
    message.position(version == 3 ? 9 : 8);
    ByteBuffer[] parts = new ByteBuffer[3];
    for (int part = 0; part < parts.length; part++) {
      int size = message.getChar(2 + 2 * part);
      parts[part] = Hdf5Header.take(message, Math.ceilDiv(size, alignment) * alignment);
    }
    String name = UTF_8.decode(parts[0]).toString().split("\0", 2)[0];
    return new Hdf5Attribute(
        name,
        version == 1 ? 0 : message.get(1),
        parts[1],
        parts[2],
        Hdf5Header.take(message, message.remaining()));
  }

  /** {@link Number}s, or the bytes of strings. */
  List<Object> values(HdfBackingStorage file, Hdf5Header header) {
    if ((flags & SHAPE_IS_SHARED) != 0) {
      throw new HdfException("its shape is shared");
    }
    DataType type = header.type(typeBytes.rewind(), (flags & TYPE_IS_SHARED) != 0);
    int[] shape =
        DataSpace.readDataSpace(shapeBytes.rewind(), file.getSuperblock()).getDimensions();
    int count = Arrays.stream(shape).reduce(1, Math::multiplyExact);
    if (count == 0 || (shapeBytes.get(0) == 2 && shapeBytes.get(3) == NULL_SPACE)) {
      return List.of();
    } else if (type.getSize() <= 0 || count > elements.limit() / type.getSize()) {
      throw new HdfException("it is cut short");
    } else if (Hdf5String.is(type)) {
      return strings(file, type, count);
    }
    return type instanceof EnumDataType ? names(file, type, count) : numbers(type, count);
  }

  private List<Object> numbers(DataType type, int count) {
    Hdf5Number number =
        Hdf5Number.of(type)
            .orElseThrow(
                () -> new HdfException("it holds something other than numbers or strings"));
    ByteBuffer bytes = elements.duplicate().order(number.order());
    return IntStream.range(0, count)
        .<Object>mapToObj(index -> number.boxed(bytes, index * number.size()))
        .toList();
  }

  private List<Object> names(HdfBackingStorage file, DataType type, int count) {
    Object names =
        DatasetReader.readDataset(
            type,
            Hdf5Header.take(elements.rewind(), count * type.getSize()),
            new int[] {count},
            file);
    return IntStream.range(0, count).mapToObj(index -> Array.get(names, index)).toList();
  }

  private List<Object> strings(HdfBackingStorage file, DataType type, int count) {
    Hdf5String strings = new Hdf5String(type, file);
    // Any number of elements may refer to one long string.
    BoundedStorage allowance = new BoundedStorage(file);
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] string = strings.read(elements, index * type.getSize());
      allowance.spend(string.length);
      values.add(string);
    }
    return values;
  }
}
