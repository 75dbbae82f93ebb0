package org.accrete.verification.simulator.promises;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryReport;
import org.accrete.core.columns.Digest;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.SortedRows;
import org.accrete.verification.reference.Value;

/** Promises 1 and 2: whatever is called complete is exactly the single-machine fixpoint. */
final class MatchesFixpoint extends QueryPromise {
  @Override
  void judge(Observation observation) {
    switch (observation) {
      case Observation.Reported(QueryReport status) when status.state() == QueryState.COMPLETE ->
          checkSummary(status);
      case Observation.Fetched fetched when fetched.result().complete() -> checkRows(fetched);
      case Observation.Listed(List<QueryReport> queries) ->
          queries.stream()
              .filter(status -> status.state() == QueryState.COMPLETE)
              .forEach(this::checkListed);
      default -> {}
    }
  }

  /** A listing names just what can be fetched, so not a relation that is only counted. */
  private void checkListed(QueryReport status) {
    List<String> listed =
        status.outputs().stream().map(QueryReport.Output::relation).sorted().toList();
    List<String> outputs =
        exampleOf(status.id()).program().outputs().stream().map(Relation::name).sorted().toList();
    require(
        listed.equals(outputs),
        () -> "query %d is listed with %s, not %s".formatted(status.id(), listed, outputs));
  }

  private void checkSummary(QueryReport status) {
    Example example = exampleOf(status.id());
    fixpoint(status.id())
        .forEach((name, rows) -> {
          long digest =
              Digest.of(
                  RowBlocks.of(example.program().relation(name).readTypes(), List.copyOf(rows)));
          QueryReport.Output expected = new QueryReport.Output(name, rows.size(), digest);
          require(
              status.outputs().contains(expected),
              () -> "query %d has %s, not %s".formatted(status.id(), status.outputs(), expected));
        });
  }

  private void checkRows(Observation.Fetched fetched) {
    long query = fetched.result().query();
    for (Relation output : exampleOf(query).program().outputs()) {
      Set<List<Value>> expected = fixpoint(query).getOrDefault(output.name(), Set.of());
      List<List<Value>> found = fetched.rows().getOrDefault(output.name(), List.of());
      require(
          found.size() == expected.size() && expected.equals(new HashSet<>(found)),
          () ->
              "query %d, %s: %s".formatted(query, output.name(), RowDiff.between(expected, found)));
      require(
          found.equals(SortedRows.of(found, output.ordering())),
          () -> "query %d, %s: out of order".formatted(query, output.name()));
    }
  }

  private Map<String, Set<List<Value>>> fixpoint(long query) {
    Outcome expected = exampleOf(query).expected();
    require(
        expected instanceof Outcome.Fixpoint,
        () -> "query %d is complete, but must fail: %s".formatted(query, expected));
    return ((Outcome.Fixpoint) expected).relations();
  }
}
