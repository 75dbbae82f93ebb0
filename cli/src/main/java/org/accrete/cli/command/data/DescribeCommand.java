package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.DatasetDescription;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.RecipeInfo;
import org.accrete.client.api.SubmissionInfo;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "describe",
    description = "Show a data set's source, versions and tags, and how its relations were made.",
    footer = "%nExamples:%n  accrete describe box%n  accrete describe box@paper --json")
public final class DescribeCommand extends Subcommand {
  private static final int MOST_FACTS = 10;

  @Parameters(paramLabel = "DATASET", description = "A data set's name, or DATASET@TAG.")
  private String name;

  @Override
  public Integer call() throws IOException {
    DatasetDescription description = connect().describe(name);
    DatasetInfo dataset = description.dataset();
    List<String> sections = new ArrayList<>(List.of(heading(dataset), relations(dataset)));
    description.recipes().forEach(made -> sections.add(recipe(made)));
    if (!dataset.tags().isEmpty()) {
      sections.add(tags(dataset));
    }
    return done(description, String.join("\n", sections));
  }

  private static String heading(DatasetInfo dataset) {
    TextTable grid =
        new TextTable()
            .row("Data set", dataset.name())
            .row("Owner", dataset.owner())
            .row("Version", dataset.version());
    SimulationRecord run = dataset.simulation();
    if (run != null) {
      grid.row(
              "Simulation",
              run.code()
                  + (run.subhaloes() ? ", with subhaloes" : ", with friends-of-friends groups")
                  + (run.cataloguesOnly() ? ", without particles" : ""))
          .row("Box size", run.boxSize() == 0 ? "not given" : run.boxSize())
          .row("Snapshots", SnapshotList.of(run.numbers()));
      addIfAny(grid, "Types", run.types());
      addIfAny(grid, "Fields", run.fields());
      partialFields(run).forEach(line -> grid.row("Not loaded", line));
      addIfAny(grid, "Dropped", run.droppedFields());
      addIfAny(grid, "Parameters", run.parameters().entrySet());
    }
    return grid.toString();
  }

  /** A line for each list of snapshots that some fields lack. */
  static List<String> partialFields(SimulationRecord run) {
    Map<String, SortedSet<String>> bySnapshots = new TreeMap<>();
    run.lacking()
        .forEach((field, snapshots) ->
            bySnapshots.computeIfAbsent(snapshots, _ -> new TreeSet<>()).add(field));
    return bySnapshots.entrySet().stream()
        .map(each -> String.join(", ", each.getValue()) + " for the snapshots " + each.getKey())
        .toList();
  }

  private static String relations(DatasetInfo dataset) {
    TextTable grid = new TextTable().row("ROWS", "SIZE", "VERSION", "SOURCE", "RELATION");
    for (DatasetInfo.Stored relation : dataset.relations()) {
      grid.row(
          TextReports.rows(relation),
          Units.bytes(relation.bytes()),
          relation.version(),
          relation.saved() ? "saved" : "loaded",
          TextReports.relation(relation));
    }
    return grid.toString();
  }

  private static String recipe(DatasetDescription.Made made) {
    SubmissionInfo given = made.submission();
    String program =
        given.program().text().isEmpty()
            ? "not recorded by the release that ran it"
            : given.program().name();
    TextTable grid =
        new TextTable()
            .row("Saved", String.join(", ", made.relations()))
            .row(
                "  program",
                given.library() == null ? program : given.library() + ", from the library");
    addIfAny(grid, "  parameters", given.parameters().entrySet());
    addIfAny(
        grid,
        "  facts",
        given.allFacts() && given.facts().size() <= MOST_FACTS
            ? given.facts()
            : given.factRows().entrySet().stream()
                .map(each -> Units.plural(each.getValue(), "row") + " of " + each.getKey())
                .toList());
    for (RecipeInfo.Input input : made.inputs()) {
      grid.row(
          "  from",
          "%s in %s, at version %s"
              .formatted(
                  input.relation(),
                  input.dataset(),
                  Objects.requireNonNullElse(input.version(), "unknown")));
    }
    return grid.toString();
  }

  private static String tags(DatasetInfo dataset) {
    TextTable grid = new TextTable().row("TAG", "VERSION", "MADE", "EXTRA SIZE");
    dataset
        .tags()
        .forEach(tag ->
            grid.row(tag.name(), tag.version(), tag.taggedAt(), Units.bytes(tag.extraBytes())));
    return grid.toString();
  }

  private static void addIfAny(TextTable grid, String label, Collection<?> values) {
    if (!values.isEmpty()) {
      grid.row(label, values.stream().map(String::valueOf).collect(Collectors.joining(", ")));
    }
  }
}
