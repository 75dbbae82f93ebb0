package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.Set;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.query.QueryState;

/** A query that has ended, and the ways in which commands hand its answer over. */
record FinishedQuery(Client client, Terminal terminal, QueryStatus status) {
  /** Waits for the query, showing its progress. */
  static FinishedQuery await(Client client, Terminal terminal, String query) {
    return new FinishedQuery(
        client, terminal, client.await(query, new QueryProgressPrinter(terminal)));
  }

  boolean complete() {
    return status.state() == QueryState.COMPLETE;
  }

  void write(OutputOptions files, OutputOptions.Content content) throws IOException {
    files.write(status.outputs(), content, relation -> client.rows(status, relation), terminal);
  }

  /**
   * Prints the status, and returns the exit code.
   *
   * @param aside whether to keep the status off standard output, where rows may be
   */
  int report(boolean aside) {
    if (!complete()) {
      terminal.warn(TextReports.query(status));
      terminal.result(status, "");
      return CommandFailure.FAILED;
    }
    StringBuilder sizes = new StringBuilder();
    status.sizes().forEach((relation, rows) -> sizes.append(relation + "\t" + rows + "\n"));
    if (aside) {
      terminal.note(TextReports.query(status));
    }
    terminal.result(status, aside ? sizes.toString() : TextReports.query(status) + sizes);
    return Subcommand.DONE;
  }

  /** An empty answer is most often due to an empty input, which is easy to overlook. */
  void explainEmptiness(ProgramFile file, QuerySubmission submission) {
    String dataset = status.dataset();
    if (dataset == null
        || status.outputs().values().stream().allMatch(output -> output.rows() > 0)) {
      return;
    }
    Program program = file.program();
    Set<String> supplied = QueryOptions.supplied(program, submission);
    for (DatasetInfo.Stored stored :
        client.datasets().stream()
            .filter(each -> each.name().equals(dataset))
            .flatMap(each -> each.relations().stream())
            .toList()) {
      boolean read = program.find(stored.name()).filter(Relation::isInput).isPresent();
      if (read && stored.rows() == 0 && !supplied.contains(stored.name())) {
        terminal.note(
            "Note: the input "
                + stored.name()
                + " has no rows, which may be why an output is empty.");
      }
    }
  }
}
