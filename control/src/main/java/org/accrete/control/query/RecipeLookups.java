package org.accrete.control.query;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.Links;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.env.Scheduler;
import org.accrete.core.rows.IoDirective;

/**
 * Works out a recipe's {@linkplain Recipe#lookups lookups}. They follow from its linked text and
 * from what it read, so a recipe that was stored without them can be given them afterwards.
 */
public final class RecipeLookups {
  /** So that thousands of recipes cannot make the control thread seem stuck. */
  private static final long LONGEST_STEP_NANOS = 2_000_000_000L;

  private final WorkingState workingState;
  private final Scheduler clock;
  private final Deque<Long> incomplete = new ArrayDeque<>();

  /** Begins to complete the stored recipes, before the leader answers anybody. */
  RecipeLookups(WorkingState workingState, Scheduler clock) {
    this.workingState = workingState;
    this.clock = clock;
    workingState.state().recipes().stream()
        .filter(recipe -> !recipe.hasLookups())
        .forEach(recipe -> incomplete.add(recipe.version()));
    step();
  }

  void step() {
    if (incomplete.isEmpty()) {
      return;
    }
    long began = clock.nanos();
    while (!incomplete.isEmpty() && clock.nanos() - began < LONGEST_STEP_NANOS) {
      workingState.state().find(RecipeEntry.class, incomplete.remove()).ifPresent(this::complete);
    }
    // What is stale is worked out once for each version.
    workingState.issueVersion();
  }

  private void complete(RecipeEntry entry) {
    workingState
        .attempts()
        .run(
            // No refresh continues from the rows of a release that could derive them wrongly.
            () -> workingState.put(new RecipeEntry(completed(entry.recipe()))),
            reason ->
                workingState.logAfterCommit(
                    "the program that saved "
                        + entry.recipe().outputs()
                        + " was not examined: "
                        + reason));
  }

  /**
   * Gives them to a recipe that was stored without, and looks for {@link EarlierFaults}. This
   * compiles its program.
   */
  public static Recipe completed(Recipe recipe) {
    QueryRequest request = recipe.request();
    try {
      Program program = Compiler.compile(request.programName(), request.program());
      List<Recipe.Lookup> all =
          of(
              request,
              program,
              linksOf(request),
              Lists.concat(recipe.inputs(), recipe.superseded()));
      return EarlierFaults.examined(recipe, program).withLookups(all);
    } catch (ProgramError _) {
      // It can never run again, whatever the data sets come to hold. It may be refused because it
      // was misread.
      return recipe.doubted(EarlierFaults.REASON).withLookups(List.of());
    }
  }

  static Links linksOf(QueryRequest request) {
    return Links.of(request.programName(), request.program(), request.linkOptions());
  }

  static List<Recipe.Lookup> of(
      QueryRequest request, CompiledQuery compiled, List<Recipe.Input> read) {
    return of(request, compiled.program(), compiled.links(), read);
  }

  private static List<Recipe.Lookup> of(
      QueryRequest request, Program program, Links links, List<Recipe.Input> read) {
    Set<String> needed = program.neededRelations();
    Set<Recipe.Input> places = read.stream().map(Recipe.Input::place).collect(Collectors.toSet());
    return Stream.concat(links.lookups().stream(), optionalInputs(request, program))
        .filter(lookup -> needed.contains(lookup.name()))
        .map(lookup -> Recipe.Lookup.of(lookup.dataset(), lookup.relation(), lookup.columns()))
        .filter(lookup -> lookup.wasFound() == places.contains(lookup.place()))
        .distinct()
        .toList();
  }

  /** Where binding looks for the inputs that can make do with the program's own facts. */
  private static Stream<Links.Lookup> optionalInputs(QueryRequest request, Program program) {
    Set<String> withFacts =
        program.facts().stream().map(Fact::relation).collect(Collectors.toSet());
    return program.inputs().stream()
        .filter(input -> input.inputs().stream().noneMatch(IoDirective::namesDataset))
        .map(Relation::name)
        .filter(name -> withFacts.contains(name) && !request.facts().containsKey(name))
        .flatMap(name ->
            request
                .dataset()
                .map(usual -> new Links.Lookup(name, usual, name, Optional.empty()))
                .stream());
  }
}
