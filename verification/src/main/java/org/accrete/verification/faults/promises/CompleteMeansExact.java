package org.accrete.verification.faults.promises;

import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.client.api.OutputInfo;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.Expectation;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;
import org.accrete.verification.faults.history.RowSample;
import org.accrete.verification.faults.history.TimedReply;
import org.accrete.workloads.direct.OutputDigest;

/** Promise 1: whatever is announced or handed over as complete is the fixpoint. */
final class CompleteMeansExact implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    return history.queries().stream().flatMap(CompleteMeansExact::breaches).distinct();
  }

  private static Stream<String> breaches(QueryHistory query) {
    Stream<Map<String, OutputDigest>> announced =
        query.statuses().stream()
            .map(TimedReply::value)
            .filter(status -> status.state() == QueryState.COMPLETE)
            .map(status -> answers(status.outputs(), CompleteMeansExact::answer));
    Stream<Map<String, OutputDigest>> received =
        query.reads().stream()
            .filter(Read::complete)
            .map(read -> answers(read.outputs(), RowSample::whole));
    Expectation expected = query.asked().expected();
    return Stream.concat(announced, received)
        .filter(answers -> expected.failure() != null || !answers.equals(expected.outputs()))
        .map(
            answers -> "%s is complete with %s, not %s".formatted(query.name(), answers, expected));
  }

  private static OutputDigest answer(OutputInfo output) {
    return new OutputDigest(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()));
  }

  private static <T> Map<String, OutputDigest> answers(
      Map<String, T> outputs, Function<T, OutputDigest> how) {
    Map<String, OutputDigest> answers = new TreeMap<>();
    outputs.forEach((relation, output) -> answers.put(relation, how.apply(output)));
    return answers;
  }
}
