package org.accrete.verification.faults.promises;

import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.base.query.QueryState;
import org.accrete.cluster.api.Output;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Life;
import org.accrete.verification.faults.history.Rows;
import org.accrete.verification.faults.history.Seen;
import org.accrete.workloads.direct.Answer;

/** Promise 1: whatever is announced or handed over as complete is the fixpoint. */
final class CompleteMeansExact implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.lives().stream().flatMap(CompleteMeansExact::breaches).distinct();
  }

  private static Stream<String> breaches(Life life) {
    Stream<Map<String, Answer>> announced =
        life.statuses().stream()
            .map(Seen::value)
            .filter(status -> status.state() == QueryState.COMPLETE)
            .map(status -> answers(status.outputs(), CompleteMeansExact::answer));
    Stream<Map<String, Answer>> received =
        life.reads().stream()
            .filter(Read::complete)
            .map(read -> answers(read.outputs(), Rows::whole));
    Expectation expected = life.asked().expected();
    return Stream.concat(announced, received)
        .filter(answers -> expected.failure() != null || !answers.equals(expected.outputs()))
        .map(answers -> "%s is complete with %s, not %s".formatted(life.name(), answers, expected));
  }

  private static Answer answer(Output output) {
    return new Answer(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()));
  }

  private static <T> Map<String, Answer> answers(Map<String, T> outputs, Function<T, Answer> how) {
    Map<String, Answer> answers = new TreeMap<>();
    outputs.forEach((relation, output) -> answers.put(relation, how.apply(output)));
    return answers;
  }
}
