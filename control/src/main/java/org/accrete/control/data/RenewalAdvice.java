package org.accrete.control.data;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.link.DatasetMentions;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.api.DatasetName;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.Recipe;
import org.accrete.core.rows.RowOrigin;

/** Writes the commands that renew stale relations, each after those of its own stale inputs. */
final class RenewalAdvice {
  private static final int MOST_COMMANDS = 20;
  private static final int MOST_FACTS = 50;

  private final Staleness staleness;
  private final Set<Long> visited = new HashSet<>();
  private final Set<String> remarks = new LinkedHashSet<>();
  private final List<String> commands = new ArrayList<>();
  private final List<String> refreshes = new ArrayList<>();
  private final Set<String> placeholders = new LinkedHashSet<>();

  private RenewalAdvice(Staleness staleness) {
    this.staleness = staleness;
  }

  static String of(Staleness staleness, List<Recipe.Input> stale) {
    RenewalAdvice advice = new RenewalAdvice(staleness);
    stale.forEach(advice::renew);
    List<String> lines = new ArrayList<>(advice.remarks);
    if (lines.isEmpty() && !advice.refreshes.isEmpty()) {
      // The first of two refreshes of one data set leaves something stale, and so exits with 1.
      String then = Lists.hasRepeats(advice.refreshes) ? "; " : " && ";
      lines.add(
          "`%s` computes only what has changed. The commands below start afresh."
              .formatted(String.join(then, advice.refreshes)));
    }
    lines.addAll(advice.placeholders);
    if (!advice.commands.isEmpty()) {
      lines.add("To renew what is stale, run:");
      advice.commands.forEach(command -> lines.add("  " + command));
    }
    return String.join("\n", lines);
  }

  private void renew(Recipe.Input relation) {
    String name = Staleness.nameOf(relation);
    if (staleness.find(relation.dataset(), relation.relation()).isEmpty()) {
      remarks.add("First load or save " + name + " again.");
    }
    if (staleness.reason(relation.dataset(), relation.relation()).isEmpty()) {
      return;
    }
    if (DatasetName.isTag(relation.dataset())) {
      remarks.add(
          "%s was stale when it was tagged, and a tag never changes. Compute it from %s, and save it in another data set."
              .formatted(name, relation.dataset()));
      return;
    }
    Recipe recipe = staleness.recipeOf(relation.dataset(), relation.relation()).orElseThrow();
    if (!visited.add(recipe.version())) {
      return;
    }
    warnOfAppendedRows(relation.dataset(), recipe);
    if (visited.size() > MOST_COMMANDS) {
      remarks.add("First renew " + name + ". A query that reads it says how.");
    } else if (recipe.request().program().isEmpty()) {
      remarks.add(
          ("%s has no recipe, because an earlier release stored it. If a query saved it, run that"
                  + " again with --save-as %s --replace. If it was loaded, or you know that"
                  + " it is up to date, say so by appending an empty file to it.")
              .formatted(name, relation.dataset()));
    } else if (needsFormerName(relation.dataset(), recipe)) {
      remarks.add(
          "%1$s was made while that data set was called %2$s. Repeat the queries that made it, with %3$s wherever they or their programs name %2$s."
              .formatted(name, recipe.formerDataset(), relation.dataset()));
    } else if (!recipe.superseded().isEmpty()) {
      remarks.add(
          "Repeat the queries that made %s, with --save-as %s --replace."
              .formatted(name, relation.dataset()));
    } else {
      if (recipe.hasFaultyText()) {
        remarks.add(name + " cannot be refreshed until it has been saved again.");
      }
      staleness.sourcesOf(recipe).forEach(this::renew);
      commands.add(command(relation, recipe));
      String refresh = "accrete refresh " + relation.dataset();
      if (refreshes.isEmpty() || !refreshes.getLast().equals(refresh)) {
        refreshes.add(refresh);
      }
    }
  }

  static boolean canRunAgain(String dataset, Recipe recipe) {
    return !recipe.request().program().isEmpty()
        && !recipe.hasFaultyText()
        && !needsFormerName(dataset, recipe)
        && recipe.superseded().isEmpty();
  }

  /**
   * A restore renames the data set in a query's options, but not in its program, nor in steps that
   * were saved elsewhere. Running those again would read the data set that has the old name now.
   */
  private static boolean needsFormerName(String dataset, Recipe recipe) {
    if (recipe.formerDataset().isEmpty()) {
      return false;
    }
    return recipe.inputs().stream()
            .anyMatch(input -> !DatasetName.parse(input.dataset()).dataset().equals(dataset))
        || DatasetMentions.mayName(recipe.request().unlinkedProgram(), recipe.formerDataset());
  }

  private void warnOfAppendedRows(String dataset, Recipe recipe) {
    recipe.outputs().stream()
        .flatMap(output -> staleness.find(dataset, output).stream())
        .filter(now -> now.created() == recipe.version())
        .filter(now -> now.origin().lossOnRenewal(now.name()).isPresent())
        .forEach(now ->
            remarks.add(
                ("Rows %s appended to %s in data set %s after it was saved. Renewing it deletes"
                        + " them, so back the data set up first unless you can append them again.")
                    .formatted(
                        now.origin() == RowOrigin.SAVED_AND_LOADED ? "were" : "may have been",
                        now.name(),
                        dataset)));
  }

  private String command(Recipe.Input relation, Recipe recipe) {
    Invocation given = recipe.request().invocation();
    List<String> words = new ArrayList<>(List.of("accrete", "query"));
    words.addAll(program(relation, recipe));
    given.datasets().forEach(dataset -> words.addAll(List.of("--dataset", dataset)));
    given.use().forEach((key, value) -> words.addAll(List.of("--use", key + "=" + value)));
    given.parameters().forEach((key, value) -> words.addAll(List.of("--param", key + "=" + value)));
    only(relation.dataset(), recipe).forEach(output -> words.addAll(List.of("--only", output)));
    if (given.listsEveryFact() && given.facts().size() <= MOST_FACTS) {
      given.facts().forEach(fact -> words.addAll(List.of("--fact", fact)));
    } else {
      words.addAll(List.of("-F", "FOLDER"));
      placeholders.add(
          "FOLDER stands for the rows of %s that came with the query."
              .formatted(String.join(", ", given.factRows().keySet())));
    }
    words.addAll(List.of("--save-as", relation.dataset(), "--replace"));
    return words.stream().map(RenewalAdvice::quoted).collect(Collectors.joining(" "));
  }

  private List<String> program(Recipe.Input relation, Recipe recipe) {
    Invocation given = recipe.request().invocation();
    String name = recipe.request().programName();
    if (!given.library().isEmpty() && !recipe.hasFaultyText()) {
      return List.of(given.library());
    } else if (name.endsWith(".dl")) {
      return List.of(name.matches("(?s)[-@].*") ? "./" + name : name);
    } else if (recipe.hasFaultyText()) {
      placeholders.add(
          "PROGRAM stands for your own text of the program. The stored one is faulty.");
      return List.of("PROGRAM");
    } else if (!given.source().isEmpty()) {
      return List.of("-e", given.source());
    }
    placeholders.add(
        "PROGRAM stands for the one at /api/v1/datasets/%s/relations/%s/recipe."
            .formatted(relation.dataset(), relation.relation()));
    return List.of("PROGRAM");
  }

  /** An output that has since been dropped or replaced must stay so. */
  private List<String> only(String dataset, Recipe recipe) {
    List<String> kept =
        recipe.outputs().stream()
            .filter(output ->
                staleness
                    .find(dataset, output)
                    .filter(now -> now.created() == recipe.version())
                    .isPresent())
            .toList();
    return kept.equals(recipe.outputs()) ? recipe.request().invocation().only() : kept;
  }

  /** As one word of a POSIX shell. */
  private static String quoted(String word) {
    return word.matches("[\\w./=:,+-][\\w./=:,+@-]*")
        ? word
        : "'" + word.replace("'", "'\\''") + "'";
  }
}
