package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.client.ResultReader;
import org.accrete.client.api.SnapshotInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "snapshot",
    description = "Write a query's outputs so far as NAME.partial.csv, without stopping it.",
    footer =
        """

        A later snapshot never takes back a row, and its min, max and count values are only better.
        Once the query is complete, NAME.csv is written too.

        Example:
          accrete snapshot 7 -D so-far\
        """)
public final class SnapshotCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    output.defaultToWorkingFolder();
    output.prepare(terminal());

    SnapshotInfo snapshot = client.snapshot(query);
    Function<String, ResultReader> rows = relation -> client.rows(query, snapshot, relation);
    output.write(
        snapshot.outputs(), OutputOptions.Content.SNAPSHOT, rows, _ -> Map.of(), terminal());
    if (snapshot.complete() && !output.printed()) {
      output.write(
          snapshot.outputs(),
          OutputOptions.Content.ANSWER,
          rows,
          relation -> FinishedQuery.metadata(client, query, relation, snapshot.outputs()),
          terminal());
    }
    String label =
        "Snapshot %d of query %s, which is %s:\n%s"
            .formatted(
                snapshot.sequence(),
                query,
                snapshot.complete() ? "complete" : "IN PROGRESS, so this is not the answer",
                TextReports.outputs(snapshot.outputs()));
    if (output.printed()) {
      terminal().warn(label);
      return DONE;
    }
    return done(snapshot, label);
  }
}
