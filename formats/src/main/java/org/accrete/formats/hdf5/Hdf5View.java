package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.Reference;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataSpaceMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;

/**
 * A dataset whose values lie in others: a virtual dataset, as SWIFT and SOAP write, or a single
 * reference to a dataset or to a region of one, as Galacticus does.
 */
@SuppressWarnings("ArrayRecordComponent")
record Hdf5View(Hdf5Object object, long[] shape, List<Mapping> mappings) {
  private static final int VIRTUAL_LAYOUT = 3;

  /**
   * Says that a part of the view is a part of a dataset.
   *
   * @param file where that is; "." for the view's own file
   * @param selection empty for all of it
   */
  record Mapping(
      Hyperslab target,
      String file,
      Function<Hdf5Object, Optional<Hdf5Object>> fromRoot,
      Optional<Hyperslab> selection) {}

  /** Empty for a dataset that holds its own values, or for a group. */
  static Optional<Hdf5View> of(Hdf5Object object) {
    if (!object.isDataset()) {
      return Optional.empty();
    }
    return object
        .guard()
        .call(
            object.path(),
            () ->
                isVirtual(object)
                    ? Optional.of(virtual(object))
                    : isReference(object) ? Optional.of(reference(object)) : Optional.empty());
  }

  /** The shape of any dataset, as its readers see it. */
  static long[] shapeOf(Hdf5Object dataset) {
    return of(dataset).map(Hdf5View::shape).orElseGet(() -> dataset.dataset().shape());
  }

  /** The type of any dataset's values. */
  static DataType typeOf(Hdf5Object dataset) {
    return of(dataset)
        .filter(_ -> !isVirtual(dataset))
        .map(view -> view.source(view.mappings.getFirst(), dataset.owner()))
        .orElse(dataset)
        .elementType();
  }

  /**
   * A mapping's dataset, in its open file. It must hold its own values, and all that are mapped.
   */
  Hdf5Object source(Mapping mapping, Hdf5File file) {
    Hdf5Object source =
        mapping
            .fromRoot()
            .apply(file.root())
            .filter(Hdf5Object::isDataset)
            .orElseThrow(() -> mismatch(mapping, "which lacks its dataset"));
    if (source.guard().call(source.path(), () -> isVirtual(source) || isReference(source))) {
      throw mismatch(mapping, "which in turn keeps them elsewhere");
    }
    Hyperslab whole =
        source.guard().call(source.path(), () -> Hyperslab.whole(source.dataset().shape()));
    Hyperslab taken = mapping.selection().orElse(whole);
    if (!whole.contains(taken)
        || taken.rows() != mapping.target().rows()
        || taken.components() != mapping.target().components()) {
      throw mismatch(mapping, "whose dataset has another shape");
    }
    return source;
  }

  private InputError mismatch(Mapping mapping, String how) {
    return object.error(
        "%s takes rows from %s, %s"
            .formatted(
                object.path(),
                mapping.file().equals(".") ? "this file" : FileErrors.excerpt(mapping.file()),
                how),
        "Load the datasets that hold the rows themselves.");
  }

  private static boolean isVirtual(Hdf5Object dataset) {
    ByteBuffer layout = dataset.header().bodies(Hdf5Header.LAYOUT).getFirst();
    return layout.get(0) >= 4 && layout.get(1) == VIRTUAL_LAYOUT;
  }

  private static boolean isReference(Hdf5Object dataset) {
    return dataset.elementType() instanceof Reference
        && Arrays.stream(dataset.dataset().shape()).allMatch(length -> length == 1);
  }

  private static Hdf5View virtual(Hdf5Object object) {
    HdfBackingStorage file = object.owner().storage();
    long[] shape =
        object
            .header()
            .parsed(Hdf5Header.DATASPACE, DataSpaceMessage.class)
            .getFirst()
            .getDataSpace()
            .getDimensionsAsLong();
    ByteBuffer list =
        inHeap(object.header().bodies(Hdf5Header.LAYOUT).getFirst().position(2), file);
    ChecksumUtils.validateChecksum(list);
    if (list.rewind().get() != 0) {
      throw new HdfException("its list of files has an unknown version");
    }
    List<Mapping> mappings = new ArrayList<>();
    for (long left = Utils.readBytesAsUnsignedLong(list, file.getSizeOfLengths());
        left > 0;
        left--) {
      String name = name(list);
      String dataset = name(list);
      Optional<Hyperslab> selection = Hyperslab.read(list);
      Hyperslab target = Hyperslab.read(list).orElseGet(() -> Hyperslab.whole(shape));
      mappings.add(new Mapping(target, name, root -> root.find(dataset), selection));
    }
    return new Hdf5View(object, shape, mappings);
  }

  private static Hdf5View reference(Hdf5Object object) {
    HdfBackingStorage file = object.owner().storage();
    Reference type = (Reference) object.elementType();
    ByteBuffer bytes =
        switch (object.dataset().layout()) {
          case DataLayoutMessage.ContiguousDataLayoutMessage plain ->
              new BoundedStorage(file).readBufferFromAddress(plain.getAddress(), type.getSize());
          case DataLayoutMessage.CompactDataLayoutMessage compact ->
              compact.getDataBuffer().slice();
          default ->
              new Hdf5Chunks(object.dataset(), type.getSize()).containing(0, 0).bytes().rewind();
        };
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    boolean isRegion = type.getSize() > Long.BYTES;
    ByteBuffer pointer = isRegion ? inHeap(bytes, file) : bytes;
    long address = Utils.readBytesAsUnsignedLong(pointer, file.getSizeOfOffsets());
    Optional<Hyperslab> selection = isRegion ? Hyperslab.read(pointer) : Optional.empty();
    long[] stored = object.referent(address).dataset().shape();
    Hyperslab taken = selection.orElseGet(() -> Hyperslab.whole(stored));
    long[] shape = Arrays.copyOf(new long[] {taken.rows(), taken.components()}, stored.length);
    return new Hdf5View(
        object,
        shape,
        List.of(
            new Mapping(
                Hyperslab.whole(shape),
                ".",
                _ -> Optional.of(object.referent(address)),
                selection)));
  }

  private static ByteBuffer inHeap(ByteBuffer id, HdfBackingStorage file) {
    return new GlobalHeaps(file)
        .object(Utils.readBytesAsUnsignedLong(id, file.getSizeOfOffsets()), id.getInt());
  }

  /** A name ends with a zero, and has each percent sign twice. */
  private static String name(ByteBuffer list) {
    int length = 0;
    while (list.get(list.position() + length) != 0) {
      length++;
    }
    return UTF_8
        .decode(Hdf5Header.take(list, length + 1).limit(length))
        .toString()
        .replace("%%", "%");
  }
}
