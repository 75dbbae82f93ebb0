package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Worklist;

/**
 * Relations that only filter the rows of others, such as the links that are not null. A stratum
 * that starts from a few rows reads through them, by the stored relations' kept indexes, where
 * deriving them first would scan everything for each query.
 */
public record InlineFilters(Worklist worklist, Map<String, List<Clause>> clauses) {
  /** A filtered relation must be this many times as large as what the stratum starts from. */
  private static final int SELECTIVE = 4096;

  private static final int MOST_CLAUSES = 16;

  /**
   * Those among relations that are not recursive, given all the clauses of each where they are
   * known.
   */
  public static InlineFilters among(
      List<String> relations,
      Worklist worklist,
      Function<String, Optional<List<Clause>>> derivations) {
    Map<String, List<Clause>> filters = new LinkedHashMap<>();
    for (String name : relations) {
      derivations
          .apply(name)
          .filter(all -> all.stream().allMatch(clause -> filters(clause)))
          .filter(all -> all.stream().anyMatch(clause -> clause.projected().isEmpty()))
          .ifPresent(all -> filters.put(name, all));
    }
    return new InlineFilters(worklist, filters);
  }

  private static boolean filters(Clause clause) {
    return clause.body().stream().noneMatch(goal -> goal.canFail() || goal instanceof Goal.Absent)
        && clause.joins() == 1
        && clause.relationsRead().size() == 1;
  }

  /** The relations with each filter replaced by those that it filters. */
  public List<String> beneath(List<String> relations) {
    return relations.stream()
        .flatMap(name -> clauses.containsKey(name) ? filtered(name).stream() : Stream.of(name))
        .toList();
  }

  /** The filters worth reading through, once all that is beneath the relations is finished. */
  public InlineFilters selective(List<String> relations) {
    long fewest =
        relations.stream()
            .filter(name -> !clauses.containsKey(name))
            .mapToLong(name -> worklist.known(name).orElseThrow().rows())
            .min()
            .orElse(Integer.MAX_VALUE);
    long times = worklist.context().thresholds().requiredRatio(SELECTIVE);
    Map<String, List<Clause>> chosen = new LinkedHashMap<>(clauses);
    chosen
        .keySet()
        .removeIf(name ->
            !filtered(name).stream()
                .map(each -> worklist.known(each).orElseThrow())
                .allMatch(stats -> stats.isShared() && stats.rows() > fewest * times));
    return new InlineFilters(worklist, chosen);
  }

  public Definition readThrough(Definition definition) {
    return definition.with(
        definition.clauses().stream().flatMap(clause -> readThrough(clause).stream()).toList());
  }

  private List<Clause> readThrough(Clause clause) {
    List<List<Goal>> bodies = List.of(clause.body());
    for (Goal.Match match : clause.matches(clauses.keySet())) {
      List<Clause> cases = derivationsOf(match.atom().relation());
      if (bodies.size() * cases.size() <= MOST_CLAUSES) {
        List<List<Goal>> longer = new ArrayList<>();
        for (Clause each : cases) {
          List<Goal> inlined = each.inPlaceOf(match.atom(), clause.variables());
          bodies.forEach(body -> longer.add(Lists.concat(Lists.minus(body, match), inlined)));
        }
        bodies = longer;
      }
    }
    return bodies.stream().map(body -> clause.with(clause.head(), body)).toList();
  }

  private List<String> filtered(String name) {
    return derivationsOf(name).stream().flatMap(clause -> clause.relationsRead().stream()).toList();
  }

  private List<Clause> derivationsOf(String name) {
    return clauses.getOrDefault(name, List.of());
  }
}
