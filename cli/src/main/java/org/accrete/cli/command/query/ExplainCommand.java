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
import picocli.CommandLine.Option;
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

  @Parameters(paramLabel = "PROGRAM", description = ProgramFile.HELP)
  private String name;

  @Option(names = "--dataset", paramLabel = "DATASET", description = "Plan for this data set.")
  private @Nullable String dataset;

  @Mixin private InputOptions input;
  @Mixin private QueryOptions options;

  @Override
  public Integer call() throws IOException {
    ProgramFile file = ProgramFile.read(name);
    String plan =
        dataset == null
            ? Planner.explain(
                file.program(), PlanningContext.withoutData(IMAGINED_PARTITIONS, IMAGINED_NODES))
            : connect().explain(options.submission(file, input.open(file), dataset, null));
    return done(new QuerySubmission.Explanation(plan), plan);
  }
}
