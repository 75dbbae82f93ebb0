package org.accrete.benchmarks.contention;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/** A query, and what its one output must come to. */
record CheckedQuery(String program, String dataset, List<String> facts, OutputDigest expected) {
  private static final double TIME_LIMIT_SECONDS = 600;

  CheckedQuery(String program, String dataset, OutputDigest expected) {
    this(program, dataset, List.of(), expected);
  }

  /** Throws unless the answer is exact. Leaves no result behind. */
  QueryStatus run(Client client) {
    return finish(client, submit(client, null));
  }

  /** As {@link #run}, for a query that has been submitted. */
  QueryStatus finish(Client client, String id) {
    QueryStatus status = awaitCompletion(client, id);
    List<OutputDigest> answers =
        status.outputs().values().stream().map(CheckedQuery::answer).toList();
    if (!answers.equals(List.of(expected))) {
      throw new CommandFailure(
          CommandFailure.FAILED, "got " + answers + " for " + expected + ":\n" + program);
    }
    client.forget(status.id());
    return status;
  }

  /** Throws unless the query completes. */
  QueryStatus await(Client client, @Nullable String saveAs) {
    return awaitCompletion(client, submit(client, saveAs));
  }

  /** Returns the query's id. */
  String submit(Client client, @Nullable String saveAs) {
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(),
            new ProgramText("scenario.dl", program),
            dataset,
            facts,
            null,
            saveAs,
            TIME_LIMIT_SECONDS,
            null);
    return client.submit(submission).id();
  }

  private QueryStatus awaitCompletion(Client client, String id) {
    QueryStatus status = client.await(id, _ -> {});
    if (status.state() != QueryState.COMPLETE) {
      throw new CommandFailure(CommandFailure.FAILED, status.reason() + ":\n" + program);
    }
    return status;
  }

  static OutputDigest answer(OutputInfo output) {
    return new OutputDigest(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()));
  }
}
