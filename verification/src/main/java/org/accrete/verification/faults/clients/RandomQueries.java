package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.client.ProgressListener;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.Value;
import org.accrete.workloads.direct.OutputDigest;

/** A random program over a little input, with the reference evaluator's answer. */
final class RandomQueries {
  private RandomQueries() {}

  /** Empty if the load was refused. */
  static Optional<CheckedQuery> load(AnalystSession session) {
    Example example =
        Example.draw(
            session.random.fork(),
            Dialect.WHOLE,
            session.random.chance(0.5) ? ExampleSize.DEEP : ExampleSize.SMALL);
    List<RowSource> sources = new ArrayList<>();
    long rows = 0;
    for (Relation input : example.program().inputs()) {
      List<List<Value>> given = example.inputs().getOrDefault(input.name(), List.of());
      List<String> columns = input.columns().stream().map(Relation.Column::name).toList();
      RelationSchema schema = new RelationSchema(input.name(), columns, input.types());
      sources.add(
          new InMemoryRows(
              schema, given.isEmpty() ? List.of() : List.of(RowBlocks.of(input.types(), given))));
      rows += given.size();
    }
    String dataset = sources.isEmpty() ? null : session.name("random");
    if (dataset != null
        && !session.load(
            dataset,
            rows,
            client -> client.load(dataset, false, ProgressListener.NONE).upload(sources))) {
      return Optional.empty();
    }
    return Optional.of(new CheckedQuery("random", example.text(), dataset, expectation(example)));
  }

  private static Expectation expectation(Example example) {
    return switch (example.expected()) {
      case Outcome.Endless _ -> throw new IllegalArgumentException("an endless example");
      case Outcome.EvaluationFails(Set<Integer> lines) ->
          Expectation.toFail(
              lines.stream().map(String::valueOf).collect(Collectors.joining("|", "\\b(", ")\\b")));
      case Outcome.Fixpoint(Map<String, Set<List<Value>>> relations) -> {
        Map<String, OutputDigest> outputs = new TreeMap<>();
        for (Relation output : example.program().outputs()) {
          List<List<Value>> rows = List.copyOf(relations.getOrDefault(output.name(), Set.of()));
          RowBlock block = RowBlocks.of(output.readTypes(), rows);
          outputs.put(output.name(), new OutputDigest(block.rows(), Digest.of(block)));
        }
        yield Expectation.of(outputs);
      }
    };
  }
}
