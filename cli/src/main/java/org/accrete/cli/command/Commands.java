package org.accrete.cli.command;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.accrete.cli.terminal.Units;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Every command, in the order in which help lists them. */
public final class Commands {
  private static final List<Class<?>> ALL =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          CheckCommand.class,
          ExplainCommand.class,
          RulesCommand.class,
          ClusterCommand.class,
          ConsoleCommand.class,
          LoadCommand.class,
          GenerateCommand.class,
          DatasetsCommand.class,
          DropCommand.class,
          QueryCommand.class,
          QueriesCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          CancelCommand.class,
          FetchCommand.class,
          SnapshotCommand.class,
          NodeCommand.class,
          CredentialsCommand.class,
          TokenCommand.class,
          CompletionCommand.class);

  private Commands() {}

  /** If the arguments begin with a command, the parser knows only that one, and starts sooner. */
  public static CommandLine parser(Root root, String... arguments) {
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
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .registerConverter(Duration.class, text -> convert(text, Units::parseTime));
  }

  /** For options that take a size. */
  public static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Commands.convert(text, Units::parseBytes);
    }
  }

  /** For options that take a large count. */
  public static final class Count implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Commands.convert(text, Units::parseCount);
    }
  }

  /** For options that take a small count. */
  public static final class Positive implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,5}")) {
        throw new TypeConversionException("'" + text + "' is not a whole number from 1 to 999999");
      }
      return Integer.valueOf(text);
    }
  }

  private static <T> T convert(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
