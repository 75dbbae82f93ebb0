package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.client.Client;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.RefreshStatus;
import org.accrete.core.query.QueryState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "refresh",
    description = "Bring a data set's stale saved relations up to date, all at once.",
    footer =
        """

        Only what has changed is computed, where that is possible. The exit code is 1 if the refresh
        failed, or had to leave a relation stale.

        Examples:
          accrete refresh box
          accrete refresh box --explain\
        """)
public final class RefreshCommand extends Subcommand {
  @Parameters(paramLabel = "DATASET", description = "The data set.")
  private String dataset;

  @Option(names = "--explain", description = "Only say what would be computed, how, and why.")
  private boolean explain;

  private final Map<String, QueryProgressPrinter> printers = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    if (explain) {
      String plan = client.explainRefresh(dataset);
      return done(new QuerySubmission.Explanation(plan), plan.stripTrailing());
    }
    RefreshStatus status = client.refresh(dataset, this::show);
    status.notes().forEach(terminal()::note);
    terminal().result(status, summary(status));
    return status.state() == QueryState.COMPLETE && status.skipped().isEmpty()
        ? DONE
        : CommandFailure.FAILED;
  }

  private void show(RefreshStatus status) {
    status.queries().stream()
        .filter(query -> !query.state().ended())
        .forEach(query ->
            printers
                .computeIfAbsent(query.id(), _ -> new QueryProgressPrinter(terminal()))
                .accept(query));
  }

  private String summary(RefreshStatus status) {
    if (status.state() != QueryState.COMPLETE) {
      return "Nothing was refreshed: " + status.reason();
    }
    List<String> lines = new ArrayList<>();
    for (QueryStatus query : status.queries()) {
      query
          .outputs()
          .forEach((name, output) ->
              lines.add(
                  "Refreshed %s: %d rows (query %s).".formatted(name, output.rows(), query.id())));
    }
    if (!status.skipped().isEmpty()) {
      lines.add("Still stale: " + String.join(", ", status.skipped()) + ".");
    }
    return lines.isEmpty()
        ? "Nothing in " + dataset + " needs refreshing."
        : String.join("\n", lines);
  }
}
