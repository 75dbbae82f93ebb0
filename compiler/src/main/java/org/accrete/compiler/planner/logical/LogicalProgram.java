package org.accrete.compiler.planner.logical;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.check.StronglyConnectedComponents;
import org.jspecify.annotations.Nullable;

/**
 * What the optimiser's passes take and return: relations defined by clauses. It is immutable.
 *
 * <p>A name always stands for the same rows. A pass may define a relation differently, and may add
 * relations, but it never changes the rows of one or removes one. A relation that no answer depends
 * on any more is simply not <em>needed</em>. Names with no definition are inputs.
 */
public final class LogicalProgram {
  private final Map<String, Definition> definitions;
  private final List<String> answers;
  private @Nullable List<Stratum> neededStrata;

  /** Relations that all depend on each other, or one that is in no recursion. */
  public record Stratum(List<Definition> definitions) {
    public List<String> names() {
      return definitions.stream().map(Definition::name).toList();
    }

    public List<Clause> clauses() {
      return definitions.stream().flatMap(each -> each.clauses().stream()).toList();
    }

    public Definition definition(String relation) {
      return definitions.get(names().indexOf(relation));
    }

    public boolean contains(String relation) {
      return definitions.stream().anyMatch(each -> each.name().equals(relation));
    }

    public boolean isRecursive() {
      return definitions.size() > 1
          || definitions.getFirst().relationsRead().contains(definitions.getFirst().name());
    }

    /** Whether the clause reads a relation of this stratum. */
    public boolean isRecursive(Clause clause) {
      return clause.relationsRead().stream().anyMatch(this::contains);
    }

    /** Whether applying its clauses until nothing changes is all there is to deriving it. */
    public boolean isPlain() {
      return definitions.stream().allMatch(each -> each.method() instanceof Definition.Fixpoint);
    }

    /** Whether it must stop and start again to tell an aggregate its groups. */
    public boolean hasRounds() {
      return definitions.stream()
          .anyMatch(each -> each.method() instanceof Definition.PreviousRound);
    }

    /** Its relations, but for the helpers of rounds and countdowns, which get no lasting table. */
    public List<String> results() {
      List<String> own = names().stream().filter(name -> !RelationNames.isGenerated(name)).toList();
      return isRecursive() && !isPlain() && !own.isEmpty() ? own : names();
    }

    /** The key columns that a recursion of one relation always passes on unchanged. */
    public List<Integer> invariantColumns() {
      if (definitions.size() > 1) {
        return List.of();
      }
      return definitions.getFirst().groupColumns().stream()
          .filter(column -> clauses().stream().allMatch(clause -> passesOn(clause, column)))
          .toList();
    }

    private boolean passesOn(Clause clause, int column) {
      return clause.matches(names()).stream()
          .allMatch(match -> match.atom().has(column, clause.head().at(column)));
    }

    /** The relations of other strata that it reads. */
    public List<String> inputs() {
      return definitions.stream()
          .flatMap(each -> each.relationsRead().stream())
          .filter(name -> !contains(name))
          .distinct()
          .toList();
    }
  }

  public LogicalProgram(Collection<Definition> definitions, List<String> answers) {
    this.definitions = new LinkedHashMap<>();
    definitions.forEach(definition -> this.definitions.put(definition.name(), definition));
    this.answers = List.copyOf(answers);
  }

  /** The relations that the query must produce. */
  public List<String> answers() {
    return answers;
  }

  /** Empty for an input. */
  public Optional<Definition> find(String relation) {
    return Optional.ofNullable(definitions.get(relation));
  }

  public Definition definition(String relation) {
    return Objects.requireNonNull(definitions.get(relation), relation);
  }

  /** The needed relations, each stratum after those that it reads. */
  public List<Stratum> strata() {
    if (neededStrata == null) {
      neededStrata = strataFrom(answers);
    }
    return neededStrata;
  }

  /** As {@link #strata}, with the relations that are not needed too. */
  public List<Stratum> allStrata() {
    return strataFrom(List.copyOf(definitions.keySet()));
  }

  /** The needed definitions, in the order of {@link #strata}. */
  public List<Definition> needed() {
    return strata().stream().flatMap(stratum -> stratum.definitions().stream()).toList();
  }

  /** The same program with these definitions added, or in place of those of the same names. */
  public LogicalProgram with(Collection<Definition> changed) {
    boolean same = changed.stream().allMatch(each -> each.equals(definitions.get(each.name())));
    return same ? this : new LogicalProgram(Lists.concat(definitions.values(), changed), answers);
  }

  /** The same program with each needed clause replaced by any number of others. */
  public LogicalProgram rewriteClauses(Function<Clause, List<Clause>> rewrite) {
    return with(needed().stream().map(each -> each.rewriteClauses(rewrite)).toList());
  }

  /** A supply of names that this program does not use. */
  public RelationNames newNames() {
    return new RelationNames(Integer.toString(definitions.size()));
  }

  private List<Stratum> strataFrom(List<String> roots) {
    Map<String, Integer> declared = new HashMap<>();
    definitions.keySet().forEach(name -> declared.put(name, declared.size()));
    return StronglyConnectedComponents.of(roots, this::relationsRead).stream()
        .filter(names -> definitions.containsKey(names.getFirst()))
        .map(names ->
            new Stratum(
                names.stream()
                    .sorted(Comparator.comparing(name -> declared.getOrDefault(name, 0)))
                    .map(this::definition)
                    .toList()))
        .toList();
  }

  private Set<String> relationsRead(String relation) {
    return new LinkedHashSet<>(find(relation).map(Definition::relationsRead).orElse(List.of()));
  }
}
