package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.rows.Heading;
import org.accrete.base.rows.RowSource;
import org.accrete.client.Meter;
import org.accrete.workloads.direct.Answer;

/** A data set that grows by appends all through the run, and cannot be made again if it is lost. */
final class Ledger {
  private static final Heading ENTRY = Heading.ofNumbers("entry", "serial", "noise");

  private final Desk desk;
  private final String dataset;
  private Answer acknowledged = new Answer(0, 0);
  private long serial;

  Ledger(Desk desk) {
    this.desk = desk;
    this.dataset = desk.name("ledger");
  }

  void append() {
    List<RowBlock> blocks = Stream.generate(this::block).limit(desk.dice.between(1, 12)).toList();
    long rows = blocks.stream().mapToLong(RowBlock::rows).sum();
    List<RowSource> sources = List.of(new Batches(ENTRY, blocks));
    boolean exists = acknowledged.rows() > 0;
    if (desk.load(
        dataset, rows, client -> client.load(dataset, exists, Meter.NONE).upload(sources))) {
      long digest = blocks.stream().mapToLong(Digest::of).sum();
      acknowledged = new Answer(acknowledged.rows() + rows, acknowledged.digest() + digest);
    }
  }

  /** The query that must return just the acknowledged rows, if there are any. */
  Optional<Question> audit() {
    return acknowledged.rows() == 0
        ? Optional.empty()
        : Optional.of(Question.copy(dataset, ENTRY.relation(), ENTRY.arity(), acknowledged));
  }

  private RowBlock block() {
    int rows = desk.dice.between(1, 2000);
    long[][] columns = new long[2][rows];
    for (int row = 0; row < rows; row++) {
      columns[0][row] = serial++;
      columns[1][row] = desk.dice.bits();
    }
    return new RowBlock(ENTRY.types(), columns, rows, new Symbols());
  }
}
