package org.accrete.cli.files;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.program.ColumnUse;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Invocation;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.DefaultColumn;
import org.accrete.formats.InputFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a program's {@code .input} relations are, and how to read them. */
public final class InputOptions {
  @Option(
      names = {"-F", "--fact-dir"},
      paramLabel = "FACTS",
      description =
          "A folder with a file for each input: NAME.facts, unless the program says otherwise.")
  private @Nullable Path folder;

  @Option(
      names = "--from",
      paramLabel = "RELATION=FILES",
      description = "Read a relation from this file or glob instead. It may be repeated.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--read",
      paramLabel = "[RELATION.]KEY=VALUE",
      description =
          "A parameter of .input, for one relation or all: format, columns, delimiter, headers."
              + " See docs/reference/formats.md.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  public @Nullable Path folder() {
    return folder;
  }

  /** Whether anything but the folder was given. */
  public boolean overridesDirectives() {
    return !files.isEmpty() || !parameters.isEmpty();
  }

  /** Whether any of the options was given. */
  public boolean given() {
    return folder != null || overridesDirectives();
  }

  /** Looks in the working folder unless told otherwise, as Soufflé does. */
  public void defaultToWorkingFolder() {
    folder = folder == null ? Path.of(".") : folder;
  }

  /**
   * A source for each directive whose file is there, unless facts take the place of its rows. Only
   * headers are read yet.
   */
  public List<RowSource> openToStore(ProgramFile file) {
    return open(file, _ -> true);
  }

  /** The same for one query, which may do without a last column that it never reads. */
  public List<RowSource> open(ProgramFile file) {
    return open(file, relation -> ColumnUse.isRead(file.program(), relation, relation.arity() - 1));
  }

  /**
   * Makes a query that carries the rows. If they are so few that it keeps them, for {@code why} and
   * its provenance, an unread last column has the files' own values, unless those do not fit it.
   */
  public QuerySubmission readToKeep(
      ProgramFile file, Function<List<RowSource>, QuerySubmission> reading) {
    QuerySubmission lean = reading.apply(open(file));
    long values =
        Objects.requireNonNull(lean.blocks()).stream()
            .mapToLong(block -> RowBlock.valuesIn(block.rows()))
            .sum();
    try {
      return values > Invocation.MOST_FACT_VALUES ? lean : reading.apply(openToStore(file));
    } catch (InputError _) {
      return lean;
    }
  }

  private List<RowSource> open(ProgramFile file, Predicate<Relation> needsLastColumn) {
    if (!given()) {
      return List.of();
    }
    Program program = file.program();
    if (folder != null && !Files.isDirectory(folder)) {
      throw CommandFailure.badInput(
          folder + ": there is no such folder.\n  -F takes the folder that holds NAME.facts.");
    }
    Map<String, List<String>> patterns = patternsByRelation();
    patterns.keySet().forEach(relation -> requireInput(program, relation));
    parameters.keySet().stream()
        .filter(key -> key.contains("."))
        .forEach(key -> requireInput(program, key.substring(0, key.lastIndexOf('.'))));
    List<RowSource> sources = new ArrayList<>();
    for (Relation relation : program.inputs()) {
      if (file.options().supplied().contains(relation.name())) {
        if (patterns.containsKey(relation.name())) {
          throw CommandFailure.badInput(
              "both --from and --fact give the rows of %s.\n  Leave one of them out."
                  .formatted(relation.name()));
        }
        continue;
      }
      List<String> columns = relation.columns().stream().map(Relation.Column::name).toList();
      RelationSchema schema = new RelationSchema(relation.name(), columns, relation.types());
      for (String pattern : patterns.getOrDefault(relation.name(), List.of())) {
        for (Map<String, String> options : waysToRead(relation, needsLastColumn)) {
          options.put("filename", pattern);
          sources.add(
              InputFiles.open(Path.of(""), schema, options)
                  .orElseThrow(
                      () -> CommandFailure.badInput(pattern + ": no file has this name.")));
        }
      }
      if (folder != null && !patterns.containsKey(relation.name())) {
        List<IoDirective> directives = IoDirective.ofFiles(relation.inputs());
        sources.addAll(
            InputFiles.openAll(
                folder,
                schema,
                directives.stream()
                    .map(each -> options(relation, each, needsLastColumn))
                    .toList()));
      }
    }
    return sources;
  }

  /**
   * The options with which the relation's directives read each of their files, but for its name.
   */
  private Set<Map<String, String>> waysToRead(
      Relation relation, Predicate<Relation> needsLastColumn) {
    Map<Optional<String>, Set<Map<String, String>>> byFile = new LinkedHashMap<>();
    for (IoDirective directive : IoDirective.ofFiles(relation.inputs())) {
      Map<String, String> options = options(relation, directive, needsLastColumn);
      byFile
          .computeIfAbsent(
              Optional.ofNullable(options.remove("filename")), _ -> new LinkedHashSet<>())
          .add(options);
    }
    if (Set.copyOf(byFile.values()).size() > 1) {
      throw CommandFailure.badInput(
          "%s has files that are read in different ways, so --from could mean either.\n  Name the files in its .input directives."
              .formatted(relation.name()));
    }
    return byFile.values().iterator().next();
  }

  /** The program's inputs that none of the sources brings. */
  public static List<Relation> missing(Program program, List<RowSource> sources) {
    List<String> found = sources.stream().map(source -> source.schema().relation()).toList();
    return program.inputs().stream().filter(input -> !found.contains(input.name())).toList();
  }

  /** Where an input's file was looked for. */
  public String expected(Relation input) {
    String name = input.inputs().getFirst().filename();
    return folder == null || name.startsWith("/") ? name : folder + "/" + name;
  }

  private Map<String, List<String>> patternsByRelation() {
    Map<String, List<String>> patterns = new LinkedHashMap<>();
    for (String given : files) {
      String[] parts = given.split("=", 2);
      if (parts.length < 2) {
        throw CommandFailure.badInput("--from takes RELATION=FILES, and not " + given);
      }
      patterns.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    return patterns;
  }

  private Map<String, String> options(
      Relation relation, IoDirective directive, Predicate<Relation> needsLastColumn) {
    Map<String, String> options = new LinkedHashMap<>(directive.parameters());
    if (directive.namesDataset()) {
      options.keySet().removeAll(List.of("dataset", "relation"));
    }
    String prefix = relation.name() + ".";
    parameters.forEach((key, value) -> {
      if (key.startsWith(prefix)) {
        options.put(key.substring(prefix.length()), value);
      } else if (!key.contains(".") && !parameters.containsKey(prefix + key)) {
        options.put(key, value);
      }
    });
    String own = directive.parameters().get(DefaultColumn.OPTION);
    if (own == null || needsLastColumn.test(relation)) {
      return options;
    }
    // By the program's own default, `why` can tell that the values were not kept.
    options.put(DefaultColumn.OPTION, own);
    return DefaultColumn.unread(options);
  }

  private static void requireInput(Program program, String relation) {
    List<String> inputs = program.inputs().stream().map(Relation::name).toList();
    if (!inputs.contains(relation)) {
      throw CommandFailure.badInput(
          relation + " is not one of the program's inputs, which are " + inputs);
    }
  }
}
