package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.client.ProgressListener;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.direct.OutputDigest;

/** A data set that grows by appends all through the run, and cannot be made again if it is lost. */
final class AppendedDataset {
  private static final RelationSchema ENTRY = RelationSchema.ofNumbers("entry", "serial", "noise");

  private final AnalystSession session;
  private final String dataset;
  private OutputDigest acknowledged = new OutputDigest(0, 0);
  private long serial;

  AppendedDataset(AnalystSession session) {
    this.session = session;
    this.dataset = session.name("appended");
  }

  void append() {
    List<RowBlock> blocks =
        Stream.generate(this::block).limit(session.random.between(1, 12)).toList();
    long rows = blocks.stream().mapToLong(RowBlock::rows).sum();
    List<RowSource> sources = List.of(new InMemoryRows(ENTRY, blocks));
    boolean exists = acknowledged.rows() > 0;
    if (session.load(
        dataset,
        rows,
        client -> client.load(dataset, exists, ProgressListener.NONE).upload(sources))) {
      long digest = blocks.stream().mapToLong(Digest::of).sum();
      acknowledged = new OutputDigest(acknowledged.rows() + rows, acknowledged.digest() + digest);
    }
  }

  /** The query that must return just the acknowledged rows, if there are any. */
  Optional<CheckedQuery> audit() {
    return acknowledged.rows() == 0
        ? Optional.empty()
        : Optional.of(CheckedQuery.copy(dataset, ENTRY.relation(), ENTRY.arity(), acknowledged));
  }

  private RowBlock block() {
    int rows = session.random.between(1, 2000);
    long[][] columns = new long[2][rows];
    for (int row = 0; row < rows; row++) {
      columns[0][row] = serial++;
      columns[1][row] = session.random.bits();
    }
    return new RowBlock(ENTRY.types(), columns, rows, new SymbolDictionary());
  }
}
