package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.engine.port.Rewind;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Table;

/**
 * A query's running stage.
 *
 * @param id also the id of the table that its first store is sealed as
 */
public record Stage(
    long query,
    long id,
    String analyst,
    StagePlan plan,
    long quotaBytes,
    long startedAtMillis,
    List<Rewind> rewinds,
    Optional<Exposure> snapshot)
    implements Entry {

  /**
   * A snapshot that is being taken.
   *
   * @param previous by store, the table that it must not fall behind
   */
  public record Exposure(long firstTable, Map<Integer, Long> previous) {}

  public Stage withRewind(Rewind rewind) {
    List<Rewind> longer = Stream.concat(rewinds.stream(), Stream.of(rewind)).toList();
    return new Stage(query, id, analyst, plan, quotaBytes, startedAtMillis, longer, snapshot);
  }

  public Stage withSnapshot(Optional<Exposure> exposure) {
    return new Stage(query, id, analyst, plan, quotaBytes, startedAtMillis, rewinds, exposure);
  }

  public List<Long> inputs() {
    return plan.inputs().stream().map(Table::id).toList();
  }

  /** The tables that it may be writing. */
  public LongStream openTables() {
    return LongStream.concat(LongStream.of(id), snapshot.stream().mapToLong(Exposure::firstTable))
        .flatMap(first -> LongStream.range(first, first + plan.stores().size()));
  }

  /** The tables that it is building for all queries to use. None of them is an answer. */
  public LongStream keptTables() {
    return IntStream.range(0, plan.stores().size())
        .filter(store ->
            plan.stores()
                .get(store)
                .seal()
                .filter(seal -> seal.role() instanceof Seal.Kept)
                .isPresent())
        .mapToLong(store -> id + store);
  }

  @Override
  public Key key() {
    return Key.of(Kind.STAGE, query);
  }
}
