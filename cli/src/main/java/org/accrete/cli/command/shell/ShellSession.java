package org.accrete.cli.command.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.cli.command.ClientSupplier;
import org.accrete.cli.command.query.FinishedQuery;
import org.accrete.cli.command.query.QueryOptions;
import org.accrete.cli.command.query.RowPreview;
import org.accrete.cli.files.LocalIncludes;
import org.accrete.cli.files.ProgramFile;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.TextTable;
import org.accrete.client.Client;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.Schema;
import org.accrete.compiler.expand.SupersededSettings;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.control.data.DatasetManager;
import org.accrete.core.rows.RelationSchema;
import org.jspecify.annotations.Nullable;

/**
 * The program that a user builds up entry by entry. An entry with an error is not kept, so the
 * program always compiles. Each question is an ordinary query: that program, the question, and only
 * the one relation as output.
 */
final class ShellSession {
  static final Map<String, String> COMMANDS = commands();

  private static final String FILE = SourceText.SHELL_ENTRY;
  private static final String ANSWER = Statement.Query.relation(1);

  private final Client client;
  private final Terminal terminal;
  private final QueryOptions limits;

  private final List<String> entries = new ArrayList<>();
  private List<String> datasets;
  private List<DatasetInfo> catalogue;
  private int rows = RowPreview.USUAL_ROWS;
  private boolean ended;
  private volatile @Nullable String running;

  ShellSession(Client client, Terminal terminal, QueryOptions limits, List<String> datasets) {
    this.client = client;
    this.terminal = terminal;
    this.limits = limits;
    datasets.forEach(client::dataset);
    this.datasets = datasets;
    catalogue = readCatalogue();
  }

  String prompt() {
    return (datasets.isEmpty() ? "accrete" : String.join("+", datasets)) + "> ";
  }

  boolean hasEnded() {
    return ended;
  }

  /** Cancels the query that is running, if one is. For any thread. */
  void cancel() {
    String query = running;
    if (query != null) {
      client.cancel(query);
    }
  }

  /** Takes a command, a question, a relation's name, or statements to add to the program. */
  void enter(String entry) throws IOException {
    if (entry.isEmpty()) {
      return;
    }
    if (entry.startsWith("\\")) {
      List<String> words = List.of(entry.split("\\s+"));
      command(words.getFirst(), words.subList(1, words.size()));
    } else if (entry.matches("quit|exit|help")) {
      command("\\" + entry, List.of());
    } else if (entry.matches("[A-Za-z_][\\w?.]*")) {
      show(entry.replaceFirst("\\.$", ""));
    } else {
      catalogue = readCatalogue();
      define(entry);
    }
  }

  /** The stored relations and the session's own, as last seen. */
  List<Schema> relations() {
    Map<String, Schema> relations = new TreeMap<>();
    datasets.stream()
        .flatMap(name -> stored(name).stream())
        .forEach(stored -> relations.put(stored.relation(), Schema.of(stored)));
    try {
      for (Relation relation : program("", List.of()).program().relations()) {
        List<Schema.Column> columns =
            relation.columns().stream()
                .map(column -> new Schema.Column(column.name(), column.type()))
                .toList();
        if (relation.assertion().isEmpty()) {
          relations.put(relation.name(), new Schema(relation.name(), columns));
        }
      }
    } catch (ProgramError _) {
      // A relation that the session reads has been dropped. The next question will say so.
    }
    return List.copyOf(relations.values());
  }

  List<String> datasetNames() {
    return catalogue.stream().map(DatasetInfo::name).toList();
  }

  private void define(String entry) {
    List<Statement> statements = statements(entry);
    long questions = statements.stream().filter(Statement.Query.class::isInstance).count();
    if (questions > 1) {
      throw CommandFailure.badInput("ask one question at a time.");
    } else if (questions == 1 && statements.size() > 1) {
      throw CommandFailure.badInput(
          "a question is not kept, so it must be an entry of its own. Enter the rest first, or run"
              + " the whole with `accrete query`.");
    }
    // Whether a relation is filled and read can only be judged when a question is asked.
    program(entry, questions > 0 ? List.of(ANSWER) : List.of()).program().warnings().stream()
        .filter(warning ->
            warning.message().startsWith("nothing ")
                ? questions > 0
                : warning.position().file().equals(FILE))
        .forEach(warning -> terminal.warn(warning.render()));
    if (questions > 0) {
      run(entry, ANSWER, null).preview(rows);
    } else if (!statements.isEmpty()) {
      entries.add(entry);
    }
  }

  private static List<Statement> statements(String entry) {
    return Parser.program(new SourceText(FILE, Linker.include(FILE, entry, new LocalIncludes())));
  }

  /** Every data set, and the tags that are in use. */
  private List<DatasetInfo> readCatalogue() {
    List<DatasetInfo> all = new ArrayList<>();
    for (DatasetInfo dataset : client.datasets()) {
      all.add(dataset);
      dataset.tags().stream()
          .map(tag -> dataset.name() + "@" + tag.name())
          .filter(datasets::contains)
          .forEach(name -> all.add(client.dataset(name)));
    }
    return all;
  }

  private void show(String relation) {
    catalogue = readCatalogue();
    List<String> holders =
        datasets.stream()
            .filter(name ->
                stored(name).stream().anyMatch(stored -> stored.relation().equals(relation)))
            .toList();
    if (holders.size() == 1 && isAsStored(holders.getFirst(), relation)) {
      RowPreview.ofStored(client, terminal, holders.getFirst(), relation, rows)
          .ifPresent(preview -> terminal.print(preview.text()));
    } else {
      run("", relation, null).preview(rows);
    }
  }

  /** Whether a query would give exactly the stored rows, which are then read where they lie. */
  private boolean isAsStored(String dataset, String relation) {
    Program program = program("", List.of()).program();
    return program.find(relation).isEmpty()
        && program.relations().stream().allMatch(each -> each.assertion().isEmpty())
        && client.dataset(dataset).relations().stream()
            .anyMatch(each ->
                each.name().equals(relation)
                    && !each.stale()
                    && each.exact()
                    && each.rows() == each.loadedRows());
  }

  private boolean isDerived(String relation) {
    Program program = program("", List.of()).program();
    return !program.factsOf(relation).isEmpty()
        || program.rules().stream().anyMatch(rule -> rule.head().relation().equals(relation));
  }

  private void command(String name, List<String> arguments) throws IOException {
    catalogue = name.matches("\\\\(q|quit|exit|help|\\?)") ? catalogue : readCatalogue();
    switch (name) {
      case "\\q", "\\quit", "\\exit" -> ended = true;
      case "\\help", "\\?" -> terminal.print(help());
      case "\\datasets" -> terminal.print(TextReports.datasets(catalogue));
      case "\\relations" ->
          relations()
              .forEach(relation ->
                  terminal.print(DatasetManager.declaration(relation.toRelationSchema())));
      case "\\use" -> {
        arguments.forEach(client::dataset);
        datasets = arguments;
        catalogue = readCatalogue();
      }
      case "\\program" -> terminal.print(String.join("\n", entries));
      case "\\undo" ->
          terminal.note(
              entries.isEmpty() ? "The program is empty." : "Removed: " + entries.removeLast());
      case "\\forget" -> forget(require(name, arguments, "\\S+").getFirst());
      case "\\rows" ->
          rows = Integer.parseInt(require(name, arguments, "[1-9]\\d{0,3}").getFirst());
      case "\\explain" ->
          terminal.print(
              client.explain(submission("", require(name, arguments, "\\S+").getFirst(), null)));
      case "\\save" -> {
        FinishedQuery saved =
            run(
                "",
                require(name, arguments, "\\S+ \\S+").getFirst(),
                new QueryOptions.Save(arguments.getLast(), true));
        terminal.print(
            "Saved in "
                + arguments.getLast()
                + ":\n"
                + TextReports.outputs(saved.status().outputs()));
      }
      case "\\write" ->
          Files.writeString(
              Path.of(require(name, arguments, "\\S+").getFirst()),
              SupersededSettings.remove(String.join("\n", entries)) + "\n",
              UTF_8);
      default -> throw CommandFailure.badInput("there is no command " + name + ". See \\help.");
    }
  }

  /** Removes the entries that hold only rules and facts of this relation. Its declaration stays. */
  private void forget(String relation) {
    int before = entries.size();
    entries.removeIf(entry ->
        !entry.startsWith(".")
            && statements(entry).stream()
                .allMatch(each ->
                    each instanceof Statement.Clause clause
                        && clause.heads().stream().allMatch(head -> head.relation().is(relation))));
    terminal.note("Entries removed: " + (before - entries.size()) + ".");
    if (isDerived(relation)) {
      throw CommandFailure.badInput(
          relation + " still has rules or facts, in entries that hold more. See \\program.");
    }
  }

  private FinishedQuery run(String entry, String relation, QueryOptions.@Nullable Save save) {
    String query = client.submit(submission(entry, relation, save)).id();
    running = query;
    try {
      FinishedQuery finished = FinishedQuery.await(client, terminal, query);
      if (!finished.complete()) {
        throw new CommandFailure(CommandFailure.FAILED, TextReports.headline(finished.status()));
      }
      terminal.note(TextReports.headline(finished.status()));
      finished.printNotes();
      return finished;
    } finally {
      running = null;
    }
  }

  private QuerySubmission submission(
      String entry, String relation, QueryOptions.@Nullable Save save) {
    String checked = entry + "\n.pragma \"keep-inputs\" " + Linker.quoted(availableInputs());
    return limits.submission(program(checked, List.of(relation)), List.of(), List.of(), save);
  }

  /** Their checks stay in force, even if a question does not read them. */
  private String availableInputs() {
    Set<String> names =
        datasets.stream()
            .flatMap(name -> stored(name).stream())
            .map(RelationSchema::relation)
            .collect(Collectors.toSet());
    Program program = program("", List.of()).program();
    return program.inputs().stream()
        .filter(input ->
            names.contains(input.name())
                || !program.factsOf(input.name()).isEmpty()
                || input.inputs().stream()
                    .anyMatch(each ->
                        each.namesDataset() || each.parameters().containsKey("snapshots_of")))
        .map(Relation::name)
        .collect(Collectors.joining(","));
  }

  /**
   * Errors cite the new entry's lines from 1, and the earlier ones as {@code \program} lists them.
   */
  private ProgramFile program(String entry, List<String> only) {
    String text = String.join("\n", entries) + "\n" + SourceText.lineMarker(FILE, 1) + entry;
    return new ProgramFile(new ProgramText(SourceText.SHELL_SESSION, text))
        .with(new LinkOptions(Map.of(), only, Set.of(), datasets, Map.of()), this::stored);
  }

  private List<RelationSchema> stored(String dataset) {
    if (dataset.contains("@") && !datasets.contains(dataset)) {
      ClientSupplier cluster = () -> client;
      return cluster.relationsOf(dataset);
    }
    return catalogue.stream()
        .filter(each -> each.name().equals(dataset))
        .flatMap(each -> each.relations().stream())
        .map(stored -> new Schema(stored.name(), stored.columns()).toRelationSchema())
        .toList();
  }

  private static List<String> require(String command, List<String> arguments, String form) {
    if (!String.join(" ", arguments).matches(form)) {
      throw CommandFailure.badInput(
          "write "
              + COMMANDS.keySet().stream()
                  .filter(usage -> usage.startsWith(command))
                  .findFirst()
                  .orElse(command));
    }
    return arguments;
  }

  private static String help() {
    TextTable table =
        new TextTable()
            .row("?- halo(id: h, mass: m), m > 1e12.", "ask a question; Ctrl-C cancels it")
            .row("halo", "show some of a relation's rows")
            .row(".decl, .include, rules, facts", "add to the session's program");
    COMMANDS.forEach(table::row);
    return table.toString();
  }

  private static Map<String, String> commands() {
    Map<String, String> commands = new LinkedHashMap<>();
    commands.put("\\relations", "list the stored relations and the session's");
    commands.put("\\datasets", "list the data sets");
    commands.put("\\use DATASET...", "read these data sets from now on");
    commands.put("\\program", "print the session's program");
    commands.put("\\undo", "remove its last entry");
    commands.put("\\forget RELATION", "remove that relation's rules and facts");
    commands.put("\\write FILE", "write the program to a file");
    commands.put("\\save RELATION DATASET", "store a relation, replacing one of that name");
    commands.put("\\explain RELATION", "print the plan that derives it");
    commands.put("\\rows N", "show so many rows");
    commands.put("\\help", "print this");
    commands.put("\\quit", "leave; Ctrl-D does too");
    return Collections.unmodifiableMap(commands);
  }
}
