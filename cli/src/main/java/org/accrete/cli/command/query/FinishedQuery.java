package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.OutputOptions;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.Client;
import org.accrete.client.api.Json;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Provenance;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;

/** A query that has ended, and the ways in which commands hand its answer over. */
public record FinishedQuery(Client client, Terminal terminal, QueryStatus status) {
  /** Waits for the query, showing its progress. */
  public static FinishedQuery await(Client client, Terminal terminal, String query) {
    return new FinishedQuery(
        client, terminal, client.await(query, new QueryProgressPrinter(terminal)));
  }

  /**
   * As {@link #await}, for a query that outlives this command. If that is interrupted, it says so.
   */
  static FinishedQuery follow(Client client, Terminal terminal, String query) {
    String advice =
        "\nQuery %1$s goes on. Follow it with `accrete wait %1$s`, or stop it with `accrete cancel %1$s`."
            .formatted(query);
    AtomicBoolean waiting = new AtomicBoolean(true);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              if (waiting.get()) {
                terminal.warn(advice);
              }
            }));
    try {
      return await(client, terminal, query);
    } finally {
      waiting.set(false);
    }
  }

  public boolean complete() {
    return status.state() == QueryState.COMPLETE;
  }

  void write(OutputOptions files, OutputOptions.Content content) throws IOException {
    files.write(
        status.outputs(),
        content,
        relation -> client.rows(status, relation),
        relation -> metadata(client, status.id(), relation, status.outputs()),
        terminal);
  }

  /** What the file of a complete answer says of how it was made. */
  static Map<String, String> metadata(
      Client client, String query, String relation, Map<String, OutputInfo> outputs) {
    OutputInfo output = Objects.requireNonNull(outputs.get(relation));
    return Map.of(Provenance.PARQUET_KEY, Json.text(client.provenance(query).of(relation, output)));
  }

  /**
   * Prints the status, and returns the exit code.
   *
   * @param aside whether to keep the status off standard output, where rows may be
   */
  int report(boolean aside) {
    return report(aside, false);
  }

  /** The same, where the rows may have been printed. */
  int report(boolean aside, boolean printed) {
    if (!complete()) {
      terminal.warn(TextReports.query(status));
      terminal.result(status, "");
      return CommandFailure.FAILED;
    }
    return reportAnswer(aside, printed);
  }

  /** As {@link #report}, for a command that has what it wanted even if a save was refused. */
  int reportAnswer(boolean aside, boolean printed) {
    printNotes();
    StringBuilder sizes = new StringBuilder();
    status.sizes().forEach((relation, rows) -> sizes.append(relation + "\t" + rows + "\n"));
    if (aside) {
      terminal.note(TextReports.query(status));
    }
    if (printed && status.outputs().size() == 1 && !sizes.isEmpty()) {
      // A lone relation is printed with no frame, so a count would pass for one of its rows.
      terminal.warn(sizes.toString().strip());
      return Subcommand.DONE;
    }
    terminal.result(status, aside ? sizes.toString() : TextReports.query(status) + sizes);
    return Subcommand.DONE;
  }

  /** The notes say what the answer means, so {@code --quiet} does not hide them. */
  public void printNotes() {
    status.notes().forEach(note -> terminal.warn("note: " + note));
  }

  /** Prints the first rows of each output. */
  public void preview(int rows) {
    status
        .outputs()
        .keySet()
        .forEach(relation -> terminal.print(RowPreview.of(client, status, relation, rows).text()));
  }
}
