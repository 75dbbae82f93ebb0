package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.rows.Heading;
import org.accrete.base.rows.RowSource;
import org.accrete.client.Meter;
import org.accrete.language.program.Relation;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Size;
import org.accrete.verification.reference.Blocks;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.workloads.direct.Answer;

/** A random program over a little input, with the reference evaluator's answer. */
final class Puzzle {
  private Puzzle() {}

  /** Empty if the load was refused. */
  static Optional<Question> load(Desk desk) {
    Example example =
        Example.draw(
            desk.dice.fork(), Dialect.WHOLE, desk.dice.chance(0.5) ? Size.DEEP : Size.SMALL);
    List<RowSource> sources = new ArrayList<>();
    long rows = 0;
    for (Relation input : example.program().inputs()) {
      List<List<Value>> given = example.inputs().getOrDefault(input.name(), List.of());
      List<String> columns = input.columns().stream().map(Relation.Column::name).toList();
      Heading heading = new Heading(input.name(), columns, input.types());
      sources.add(
          new Batches(
              heading, given.isEmpty() ? List.of() : List.of(Blocks.of(input.types(), given))));
      rows += given.size();
    }
    String dataset = sources.isEmpty() ? null : desk.name("random");
    if (dataset != null
        && !desk.load(
            dataset, rows, client -> client.load(dataset, false, Meter.NONE).upload(sources))) {
      return Optional.empty();
    }
    return Optional.of(new Question("random", example.text(), dataset, expectation(example)));
  }

  private static Expectation expectation(Example example) {
    return switch (example.expected()) {
      case Outcome.Endless _ -> throw new IllegalArgumentException("an endless example");
      case Outcome.Faulted(Set<Integer> lines) ->
          Expectation.toFail(
              lines.stream().map(String::valueOf).collect(Collectors.joining("|", "\\b(", ")\\b")));
      case Outcome.Fixpoint(Map<String, Set<List<Value>>> relations) -> {
        Map<String, Answer> outputs = new TreeMap<>();
        for (Relation output : example.program().outputs()) {
          List<List<Value>> rows = List.copyOf(relations.getOrDefault(output.name(), Set.of()));
          RowBlock block = Blocks.of(output.readTypes(), rows);
          outputs.put(output.name(), new Answer(block.rows(), Digest.of(block)));
        }
        yield Expectation.of(outputs);
      }
    };
  }
}
