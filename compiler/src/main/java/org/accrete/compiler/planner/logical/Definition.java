package org.accrete.compiler.planner.logical;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Countdown;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Window;
import org.accrete.core.rows.SortKey;

/**
 * A relation and the clauses that derive it: one of the program's, or one that the planner made up.
 *
 * @param types as heads write them
 * @param merge never {@code COLLECT}, which is chosen later
 */
public record Definition(
    String name, List<Type> types, Merge merge, Form form, List<Clause> clauses, Method method) {
  /** How the relation's rows follow from its clauses. */
  public sealed interface Method {}

  /** They are all that the clauses derive, merged. */
  public record Fixpoint() implements Method {}

  /**
   * The clauses derive a set, and the relation has a row of group, result and error code for each
   * value of that set's leading columns.
   *
   * @param type of the values that are summed
   */
  public record GroupBy(int columns, Reduction.Function function, Type type) implements Method {}

  /** As {@link GroupBy}, for a quantile of the last column. */
  public record Quantile(int columns, double fraction) implements Method {}

  /**
   * The clauses derive a set whose last column is a weight, 0 or 1. In its place the relation has
   * the total weight of the earlier rows of the group, which is given by the leading columns.
   *
   * @param limit only rows whose total is less are kept. If there is one, every weight is 1
   */
  public record RunningTotal(int columns, List<SortKey> order, long limit) implements Method {}

  /**
   * As {@link Fixpoint}, for the groups that a recursion asks of an aggregate. The aggregate reads
   * what was asked in the previous round, which is what lets it stand on a cycle.
   */
  public record PreviousRound() implements Method {}

  /** The clauses derive the rows of a countdown, and the relation has its results. */
  public record CountedDown(Countdown countdown) implements Method {}

  /**
   * The relation belongs to a recursion by steps, and has no clauses until those have ended. It
   * then has at least the rows that its readers need.
   *
   * @param reads the recursion's relations, and the finished ones that its steps read
   */
  public record BySteps(List<String> reads) implements Method {}

  /**
   * Each vertex gets the best label among the seeds of its connected component. The clauses derive
   * the same by propagation, and are used if the operator turns out not to apply or not to pay. All
   * three relations may begin with further key columns, each value of which is a graph of its own.
   *
   * @param seeds vertex and label; if absent, each vertex of a link is its own first label
   * @param provenSymmetric if not, the links' rows must first be checked
   * @param absorbsIds whether a vertex's id replaces a worse label that reaches it
   * @param fewestSeeds from fewer than this, propagation is likely to touch little of the graph
   */
  public record Components(
      String links,
      Optional<String> seeds,
      boolean provenSymmetric,
      boolean absorbsIds,
      long fewestSeeds)
      implements Method {}

  public Definition(String name, List<Type> types, Merge merge, Form form, List<Clause> clauses) {
    this(name, types, merge, form, clauses, new Fixpoint());
  }

  /** What must be true of the relation's table. */
  public sealed interface Form {}

  /** There need be no table at all, if the rows can be read from others. */
  public record Free() implements Form {}

  /** There must be a table, with each row once. */
  public record Stored(Seal.Role role) implements Form {}

  /** The table is keyed by its leading columns, and may hold a reduction of each key's rows. */
  public record Keyed(Seal.Role role, int keyColumns, Route route, Optional<Reduction> reduction)
      implements Form {}

  /** The rows are routed by the window's group, and the table holds what that makes of them. */
  public record Windowed(Window.RunningTotal window) implements Form {}

  /** A free relation of at least one clause. */
  public static Definition of(Merge merge, List<Clause> clauses) {
    Atom head = clauses.getFirst().head();
    return new Definition(head.relation(), head.types(), merge, new Free(), clauses);
  }

  public Definition as(Form newForm) {
    return new Definition(name, types, merge, newForm, clauses, method);
  }

  public Definition stored() {
    return as(new Stored(new Seal.Temporary()));
  }

  /** The name must be one that {@code RelationStats.keptName} gave, or begin with one. */
  public Definition cached(List<Long> sources) {
    return as(new Stored(new Seal.Cached(sources)));
  }

  public Definition with(List<Clause> newClauses) {
    return new Definition(name, types, merge, form, newClauses, method);
  }

  public Definition by(Method newMethod) {
    return new Definition(name, types, merge, form, clauses, newMethod);
  }

  public Definition rewriteClauses(Function<Clause, List<Clause>> rewrite) {
    return with(clauses.stream().flatMap(clause -> rewrite.apply(clause).stream()).toList());
  }

  /** A free relation like this one, with these clauses' bodies. */
  public Definition renamedTo(String newName, List<Clause> newClauses) {
    List<Clause> headed =
        newClauses.stream().map(each -> each.deriving(newName, each.head().variables())).toList();
    return new Definition(newName, types, merge, new Free(), headed, method);
  }

  /** With every relation renamed, itself included. */
  public Definition renamed(UnaryOperator<String> renaming) {
    Method renamedMethod =
        method instanceof Components old
            ? new Components(
                renaming.apply(old.links),
                old.seeds.map(renaming),
                old.provenSymmetric,
                old.absorbsIds,
                old.fewestSeeds)
            : method;
    return new Definition(
        renaming.apply(name),
        types,
        merge,
        form,
        clauses.stream().map(clause -> clause.onRelations(renaming)).toList(),
        renamedMethod);
  }

  /** Whether it is just the union of what its clauses derive, and need have no table. */
  public boolean isPlainSet() {
    return merge == Merge.SET && form instanceof Free && method instanceof Fixpoint;
  }

  /** Whether its table holds the final count or sum of each group of the rows that are derived. */
  public boolean isReducedWhole() {
    return form instanceof Keyed keyed
        && keyed.reduction().filter(each -> each.phase() == Reduction.Phase.WHOLE).isPresent();
  }

  /** The relations that its method reads, besides those in its clauses. */
  public List<String> operands() {
    return switch (method) {
      case Components operator -> Lists.plus(operator.seeds().stream().toList(), operator.links());
      case BySteps(List<String> reads) -> reads;
      default -> List.of();
    };
  }

  public List<String> relationsRead() {
    return Stream.concat(
            clauses.stream().flatMap(clause -> clause.relationsRead().stream()),
            operands().stream())
        .distinct()
        .toList();
  }

  /** The leading columns, for each value of which the relation has one row. */
  public List<Integer> groupColumns() {
    return switch (method) {
      case GroupBy groupBy -> Lists.upTo(groupBy.columns());
      case Quantile quantile -> Lists.upTo(quantile.columns());
      default -> keyColumns();
    };
  }

  /** Whether it has a row of group, result and error code for every group that is derived. */
  public boolean aggregatesEveryGroup() {
    return method instanceof Quantile
        || (method instanceof GroupBy groupBy && groupBy.function() != Reduction.Function.STDDEV);
  }

  public Optional<Countdown> countdown() {
    return method instanceof CountedDown(Countdown countdown)
        ? Optional.of(countdown)
        : Optional.empty();
  }

  public Seal.Role role() {
    return switch (form) {
      case Free _, Windowed _ -> new Seal.Temporary();
      case Stored stored -> stored.role();
      case Keyed keyed -> keyed.role();
    };
  }

  /** The columns that tell rows apart, by any of which the relation may be routed. */
  public List<Integer> keyColumns() {
    if (method instanceof CountedDown(Countdown countdown)) {
      return Lists.upTo(countdown.groupColumns());
    }
    return Lists.upTo(merge == Merge.SET ? types.size() : types.size() - 1);
  }

  /** The types that its table holds. */
  public List<Type> sealedTypes() {
    if (method instanceof CountedDown(Countdown countdown)) {
      return countdown.resultTypes(types);
    }
    if (method instanceof GroupBy(int columns, var function, Type type)) {
      return new Reduction(function, type, columns, Reduction.Phase.WHOLE).reducedTypes(types);
    }
    if (method instanceof Quantile quantile) {
      return Lists.concat(types.subList(0, quantile.columns()), List.of(Type.FLOAT, Type.NUMBER));
    }
    if (form instanceof Keyed keyed && keyed.reduction().isPresent()) {
      return keyed.reduction().get().reducedTypes(types);
    }
    return merge == Merge.COUNT ? Lists.plus(Lists.pick(types, keyColumns()), Type.NUMBER) : types;
  }
}
