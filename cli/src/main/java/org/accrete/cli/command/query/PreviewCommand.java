package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.QueryStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "preview",
    description =
        "Show a few rows of a stored relation, of a query's output, or of any in a program.",
    footer =
        """

        Only the last of these runs a query.

        Examples:
          accrete preview member --dataset sky
          accrete preview ancestor --query 7 --rows 50
          accrete preview progenitor lineage --dataset sky --fact 'galaxy(42)'\
        """)
public final class PreviewCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "RELATION", description = "The relation to show.")
  private String relation;

  @Parameters(index = "1", paramLabel = "PROGRAM", arity = "0..1", description = ProgramFile.HELP)
  private @Nullable String name;

  @Option(names = "--query", paramLabel = "ID", description = "Show this complete query's output.")
  private @Nullable String query;

  @Option(
      names = {"-n", "--rows"},
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "How many. Default: 20.")
  private int rows = RowPreview.USUAL_ROWS;

  @Mixin private ProgramOptions program;
  @Mixin private DatasetOptions datasets;
  @Mixin private InputOptions input;
  @Mixin private QueryOptions options;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    if (query == null && name == null && !program.hasText()) {
      return show(stored(client));
    }
    FinishedQuery finished =
        FinishedQuery.follow(client, terminal(), query == null ? submit(client) : query);
    finished.printNotes();
    return finished.complete()
        ? show(RowPreview.of(client, finished.status(), relation, rows))
        : finished.report(true);
  }

  private RowPreview stored(Client client) {
    List<RowPreview> found =
        datasets.names().stream()
            .flatMap(dataset ->
                RowPreview.ofStored(client, terminal(), dataset, relation, rows).stream())
            .toList();
    if (found.size() != 1) {
      throw CommandFailure.badInput(
          "give --dataset with one data set that has "
              + relation
              + " (see `accrete datasets`), or --query ID, or a program.");
    }
    return found.getFirst();
  }

  private String submit(Client client) {
    program.writeOnly(relation);
    ProgramFile file = program.read(name, datasets, () -> client);
    QueryStatus submitted =
        client.submit(options.submission(file, program.facts(), input.open(file), null));
    program.warn(terminal(), submitted.warnings().stream().map(ErrorResponse.Diagnostic::text));
    return submitted.id();
  }

  private int show(RowPreview preview) {
    return done(preview, preview.text());
  }
}
