package org.accrete.client;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;

/** Finds which of a simulation's snapshots a data set has, so that an append can leave them out. */
public final class LoadedSnapshots {
  /** Every snapshot that is loaded gives {@code scale} one row. */
  private static final ProgramText PROGRAM =
      new ProgramText(
          "loaded-snapshots",
          """
          .decl scale(snapshot: number, factor: float)
          .input scale
          .decl loaded(snapshot: number)
          .output loaded
          loaded(s) :- scale(s, _).
          """);

  private LoadedSnapshots() {}

  public static List<Integer> of(DatasetInfo dataset, Client client) {
    if (dataset.relations().stream().noneMatch(relation -> relation.name().equals("scale"))) {
      return List.of();
    }
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(), PROGRAM, dataset.name(), null, null, null, null, null);
    QueryStatus status = client.await(client.submit(submission).id(), _ -> {});
    if (status.state() != QueryState.COMPLETE) {
      throw new ClusterError(
          ErrorResponse.Kind.FAILED,
          "cannot tell which snapshots " + dataset.name() + " has: " + status.reason());
    }
    Queue<Integer> snapshots = new ConcurrentLinkedQueue<>();
    client
        .rows(status, "loaded")
        .read(
            block ->
                Arrays.stream(block.columns()[0], 0, block.rows())
                    .forEach(each -> snapshots.add((int) each)),
            (_, _) -> {});
    client.forget(status.id());
    return List.copyOf(snapshots);
  }
}
