package org.accrete.cli;

import java.time.Duration;
import java.util.List;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.command.RootCommand;
import org.accrete.cli.command.cluster.ClusterCommand;
import org.accrete.cli.command.cluster.ConsoleCommand;
import org.accrete.cli.command.cluster.InitCommand;
import org.accrete.cli.command.cluster.JobCommand;
import org.accrete.cli.command.cluster.LimitsCommand;
import org.accrete.cli.command.cluster.MoveCommand;
import org.accrete.cli.command.cluster.NodeCommand;
import org.accrete.cli.command.cluster.RecoverCommand;
import org.accrete.cli.command.cluster.RevokeCommand;
import org.accrete.cli.command.cluster.TokenCommand;
import org.accrete.cli.command.data.BackupCommand;
import org.accrete.cli.command.data.DatasetsCommand;
import org.accrete.cli.command.data.DescribeCommand;
import org.accrete.cli.command.data.DropCommand;
import org.accrete.cli.command.data.GenerateCommand;
import org.accrete.cli.command.data.InspectCommand;
import org.accrete.cli.command.data.LoadCommand;
import org.accrete.cli.command.data.LoadsCommand;
import org.accrete.cli.command.data.RefreshCommand;
import org.accrete.cli.command.data.RestoreCommand;
import org.accrete.cli.command.data.TagCommand;
import org.accrete.cli.command.data.UntagCommand;
import org.accrete.cli.command.data.ViewsCommand;
import org.accrete.cli.command.query.CancelCommand;
import org.accrete.cli.command.query.CheckCommand;
import org.accrete.cli.command.query.DemoCommand;
import org.accrete.cli.command.query.ExplainCommand;
import org.accrete.cli.command.query.FetchCommand;
import org.accrete.cli.command.query.PreviewCommand;
import org.accrete.cli.command.query.ProfileCommand;
import org.accrete.cli.command.query.QueriesCommand;
import org.accrete.cli.command.query.QueryCommand;
import org.accrete.cli.command.query.RulesCommand;
import org.accrete.cli.command.query.RunCommand;
import org.accrete.cli.command.query.SnapshotCommand;
import org.accrete.cli.command.query.StatusCommand;
import org.accrete.cli.command.query.WaitCommand;
import org.accrete.cli.command.query.WhyCommand;
import org.accrete.cli.command.shell.ShellCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Every command, in the order in which help lists them. */
final class Commands {
  private static final List<Class<?>> ALL =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          CheckCommand.class,
          ExplainCommand.class,
          RulesCommand.class,
          ClusterCommand.class,
          ConsoleCommand.class,
          InspectCommand.class,
          LoadCommand.class,
          GenerateCommand.class,
          LoadsCommand.class,
          DatasetsCommand.class,
          DescribeCommand.class,
          TagCommand.class,
          UntagCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          DropCommand.class,
          RefreshCommand.class,
          ViewsCommand.class,
          QueryCommand.class,
          ShellCommand.class,
          PreviewCommand.class,
          QueriesCommand.class,
          StatusCommand.class,
          ProfileCommand.class,
          WhyCommand.class,
          WaitCommand.class,
          CancelCommand.class,
          FetchCommand.class,
          SnapshotCommand.class,
          InitCommand.class,
          NodeCommand.class,
          JobCommand.class,
          MoveCommand.class,
          RecoverCommand.class,
          TokenCommand.class,
          RevokeCommand.class,
          LimitsCommand.class,
          CompletionCommand.class);

  private Commands() {}

  /** If the arguments begin with a command, the parser knows only that one, and starts sooner. */
  static CommandLine parser(RootCommand root, String... arguments) {
    List<Class<?>> named =
        ALL.stream()
            .filter(each ->
                arguments.length > 0
                    && each.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine line = new CommandLine(root);
    (named.isEmpty() ? ALL : named).forEach(line::addSubcommand);
    CommandLine generate = line.getSubcommands().get("generate");
    if (generate != null) {
      GenerateCommand.addKinds(generate.getCommandSpec());
    }
    CommandLine job = line.getSubcommands().get("job");
    if (job != null) {
      job.setStopAtPositional(true); // What follows the script's name is the script's.
    }
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .registerConverter(Duration.class, OptionConverters::time);
  }
}
