package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.files.InputOptions;
import org.accrete.cli.files.ProgramFile;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Print a program's plan: its strata, join orders and exchanges.",
    footer =
        """

        With a data set, the plan follows its statistics and kept indexes, as a query's would.

        Examples:
          accrete explain lineage
          accrete explain lineage --dataset sky --fact 'galaxy(42)'\
        """)
public final class ExplainCommand extends Subcommand {
  private static final int IMAGINED_NODES = 4;
  private static final int IMAGINED_PARTITIONS = 48;

  @Parameters(paramLabel = "PROGRAM", arity = "0..1", description = ProgramFile.HELP)
  private @Nullable String name;

  @Mixin private ProgramOptions program;
  @Mixin private DatasetOptions datasets;

  @Mixin private InputOptions input;
  @Mixin private QueryOptions options;

  @Override
  public Integer call() throws IOException {
    ProgramFile file = program.read(name, datasets, this::connect);
    String plan =
        datasets.names().isEmpty()
            ? Planner.explain(
                file.program(), PlanningContext.withoutData(IMAGINED_PARTITIONS, IMAGINED_NODES))
            : connect().explain(options.submission(file, program.facts(), input.open(file), null));
    return done(new QuerySubmission.Explanation(plan), plan);
  }
}
