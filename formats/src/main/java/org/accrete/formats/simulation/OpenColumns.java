package org.accrete.formats.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.hdf5.Hdf5Column;

/** The columns that one split reads, which are closed together. */
final class OpenColumns implements AutoCloseable {
  /** Particle ids may use all 64 bits. */
  static final DeclaredColumn IDS = new DeclaredColumn(Type.NUMBER, Optional.empty(), true);

  static final DeclaredColumn FLOATS_OR_NAN =
      new DeclaredColumn(Type.FLOAT, DeclaredColumn.SKIP, false);

  private final List<JoinedColumn> opened = new ArrayList<>();

  JoinedColumn particleIds(JoinedTable particles) {
    return ids(particles, "ParticleIDs");
  }

  JoinedColumn ids(JoinedTable table, String dataset) {
    return open(table, dataset, Hdf5Column.WHOLE, IDS);
  }

  JoinedColumn integers(JoinedTable table, String dataset) {
    return integers(table, dataset, Hdf5Column.WHOLE);
  }

  JoinedColumn integers(JoinedTable table, String dataset, int component) {
    return open(table, dataset, component, DeclaredColumn.strict(Type.NUMBER));
  }

  JoinedColumn floats(JoinedTable table, String dataset) {
    return open(table, dataset, Hdf5Column.WHOLE, DeclaredColumn.strict(Type.FLOAT));
  }

  /** A quantity that a halo finder may fail to measure, and then writes as NaN. */
  JoinedColumn measurements(JoinedTable table, String dataset, int component) {
    return open(table, dataset, component, FLOATS_OR_NAN);
  }

  @Override
  public void close() {
    opened.forEach(JoinedColumn::close);
  }

  JoinedColumn open(JoinedTable table, String dataset, int component, DeclaredColumn declared) {
    opened.add(new JoinedColumn(table, dataset, component, declared));
    return opened.getLast();
  }
}
