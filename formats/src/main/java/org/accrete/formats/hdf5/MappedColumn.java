package org.accrete.formats.hdf5;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.accrete.formats.common.BlockBuilder;
import org.jspecify.annotations.Nullable;

/** A column of an {@link Hdf5View}. It keeps only one of the view's files open at a time. */
final class MappedColumn implements Hdf5Column {
  private final Hdf5View view;
  private final int component;
  private final BiFunction<Hdf5Object, Integer, Hdf5Column> stored;

  /** Those that hold the component, end to end. */
  private final List<Hdf5View.Mapping> mappings;

  private int next;
  private long endRow;
  private long shift;
  private @Nullable Hdf5File file;
  private @Nullable Hdf5Column source;

  MappedColumn(Hdf5View view, int component, BiFunction<Hdf5Object, Integer, Hdf5Column> stored) {
    this.view = view;
    this.component = component;
    this.stored = stored;
    if (view.shape().length != 1) {
      Hdf5Shapes.requireComponent(view.object(), place(), view.shape(), component);
    }
    mappings =
        view.mappings().stream()
            .filter(each ->
                each.target().rows() > 0
                    && (view.shape().length == 1 || each.target().hasComponent(component)))
            .sorted(Comparator.comparingLong(each -> each.target().firstRow()))
            .toList();
    long covered = 0;
    for (Hdf5View.Mapping mapping : mappings) {
      requireNext(covered, mapping.target().firstRow());
      covered += mapping.target().rows();
    }
    requireNext(covered, rows());
  }

  /** HDF5 itself would give a fill value for such a row. */
  private void requireNext(long covered, long row) {
    if (covered != row) {
      throw view.object()
          .error(
              "%s takes row %d from %s"
                  .formatted(
                      place(),
                      Math.min(covered, row),
                      covered < row ? "no dataset" : "two datasets"),
              "Load the datasets that hold the rows themselves.");
    }
  }

  @Override
  public String place() {
    return view.object().path();
  }

  @Override
  public long rows() {
    return view.shape()[0];
  }

  /** That of the longest source, since asking them all would open every file for each split. */
  @Override
  public long sliceBytes() {
    return mappings.stream()
        .max(Comparator.comparingLong(each -> each.target().rows()))
        .map(this::sliceBytesOf)
        .orElse(0L);
  }

  @Override
  public void checkSources() {
    mappings.forEach(this::sliceBytesOf);
  }

  @Override
  public long value(long row) {
    return sourceOf(row).value(row + shift);
  }

  @Override
  public int copy(long row, int most, BlockBuilder rows, int column) {
    return sourceOf(row).copy(row + shift, (int) Math.min(most, endRow - row), rows, column);
  }

  private long sliceBytesOf(Hdf5View.Mapping mapping) {
    try (Hdf5File other = view.object().owner().openBeside(mapping.file())) {
      return open(mapping, other).sliceBytes();
    }
  }

  private Hdf5Column sourceOf(long row) {
    if (row >= endRow) {
      Hdf5View.Mapping mapping;
      do {
        mapping = mappings.get(next++);
        endRow = mapping.target().endRow();
      } while (row >= endRow);
      if (file != null) {
        file.close();
      }
      file = view.object().owner().openBeside(mapping.file());
      source = open(mapping, file);
      shift = mapping.selection().map(Hyperslab::firstRow).orElse(0L) - mapping.target().firstRow();
    }
    return Objects.requireNonNull(source);
  }

  private Hdf5Column open(Hdf5View.Mapping mapping, Hdf5File other) {
    Hdf5Object dataset = view.source(mapping, other);
    boolean isVector = view.shape().length == 2;
    if (dataset.dataset().shape().length == 1) {
      return stored.apply(dataset, isVector ? WHOLE : component);
    }
    if (!isVector) {
      Hdf5Shapes.requireComponent(view.object(), place(), view.shape(), component);
    }
    long within = isVector ? component - mapping.target().firstComponent() : 0;
    return stored.apply(
        dataset,
        Math.toIntExact(mapping.selection().map(Hyperslab::firstComponent).orElse(0L) + within));
  }
}
