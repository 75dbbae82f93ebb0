package org.accrete.client;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;

/** Finds the snapshots of a data set that has no record of them, and their scale factors. */
public final class LoadedSnapshots {
  /** Every snapshot that is loaded gives {@code scale} one row. */
  private static final ProgramText PROGRAM =
      new ProgramText(
          "loaded-snapshots",
          """
          .decl scale(snapshot: number, factor: float)
          .input scale
          .output scale
          """);

  private LoadedSnapshots() {}

  public static Map<Integer, Double> of(DatasetInfo dataset, Client client) {
    if (dataset.relations().stream().noneMatch(relation -> relation.name().equals("scale"))) {
      return Map.of();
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
    Map<Integer, Double> snapshots = new ConcurrentHashMap<>();
    client
        .rows(status, "scale")
        .read(
            block -> {
              long[][] columns = block.columns();
              for (int row = 0; row < block.rows(); row++) {
                snapshots.put((int) columns[0][row], Double.longBitsToDouble(columns[1][row]));
              }
            },
            (_, _) -> {});
    client.forget(status.id());
    return Map.copyOf(snapshots);
  }
}
