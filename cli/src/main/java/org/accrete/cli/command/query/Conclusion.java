package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.Set;
import org.accrete.base.query.QueryState;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputFiles;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.QueryWatcher;
import org.accrete.cli.terminal.Reports;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.cluster.api.Submission;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;

/** A query that has ended, and the ways in which commands hand its answer over. */
record Conclusion(Client client, Terminal terminal, QueryStatus status) {
  /** Waits for the query, showing its progress. */
  static Conclusion await(Client client, Terminal terminal, String query) {
    return new Conclusion(client, terminal, client.await(query, new QueryWatcher(terminal)));
  }

  boolean complete() {
    return status.state() == QueryState.COMPLETE;
  }

  void write(OutputFiles files, OutputFiles.Content content) throws IOException {
    files.write(status.outputs(), content, relation -> client.rows(status, relation), terminal);
  }

  /**
   * Prints the status, and returns the exit code.
   *
   * @param aside whether to keep the status off standard output, where rows may be
   */
  int report(boolean aside) {
    if (!complete()) {
      terminal.warn(Reports.query(status));
      terminal.result(status, "");
      return Failure.FAILED;
    }
    StringBuilder sizes = new StringBuilder();
    status.sizes().forEach((relation, rows) -> sizes.append(relation + "\t" + rows + "\n"));
    if (aside) {
      terminal.note(Reports.query(status));
    }
    terminal.result(status, aside ? sizes.toString() : Reports.query(status) + sizes);
    return Subcommand.DONE;
  }

  /** An empty answer is most often due to an empty input, which is easy to overlook. */
  void explainEmptiness(ProgramFile file, Submission submission) {
    String dataset = status.dataset();
    if (dataset == null
        || status.outputs().values().stream().allMatch(output -> output.rows() > 0)) {
      return;
    }
    Program program = file.program();
    Set<String> supplied = QueryOptions.supplied(program, submission);
    for (Dataset.Stored stored :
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
