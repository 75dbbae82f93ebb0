package org.accrete.benchmarks.sharing;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.accrete.base.query.QueryState;
import org.accrete.cli.terminal.Failure;
import org.accrete.client.Client;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.ProgramText;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.cluster.api.Submission;
import org.accrete.workloads.direct.Answer;
import org.jspecify.annotations.Nullable;

/** A query, and what its one output must come to. */
record Errand(String program, String dataset, List<String> facts, Answer expected) {
  private static final double TIME_LIMIT_SECONDS = 600;

  Errand(String program, String dataset, Answer expected) {
    this(program, dataset, List.of(), expected);
  }

  /** Throws unless the answer is exact. Leaves no result behind. */
  QueryStatus run(Client client) {
    QueryStatus status = await(client, null);
    List<Answer> answers = status.outputs().values().stream().map(Errand::answer).toList();
    if (!answers.equals(List.of(expected))) {
      throw new Failure(Failure.FAILED, "got " + answers + " for " + expected + ":\n" + program);
    }
    client.forget(status.id());
    return status;
  }

  /** Throws unless the query completes. */
  QueryStatus await(Client client, @Nullable String saveAs) {
    Submission submission =
        new Submission(
            UUID.randomUUID().toString(),
            new ProgramText("scenario.dl", program),
            dataset,
            facts,
            null,
            saveAs,
            TIME_LIMIT_SECONDS,
            null);
    QueryStatus status = client.await(client.submit(submission).id(), _ -> {});
    if (status.state() != QueryState.COMPLETE) {
      throw new Failure(Failure.FAILED, status.reason() + ":\n" + program);
    }
    return status;
  }

  private static Answer answer(Output output) {
    return new Answer(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()));
  }
}
