package org.accrete.compiler.planner.logical;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * A relation and the clauses that derive it: one of the program's, or one that the planner made up.
 *
 * @param types as heads write them
 * @param merge never {@code COLLECT}, which is chosen later
 */
public record Definition(
    String name, List<Type> types, Merge merge, Form form, List<Clause> clauses) {
  /** What must be true of the relation's table. */
  public sealed interface Form {}

  /** There need be no table at all, if the rows can be read from others. */
  public record Free() implements Form {}

  /** There must be a table, with each row once. */
  public record Stored(Seal.Role role) implements Form {}

  /** The table is keyed by its leading columns, and may hold a reduction of each key's rows. */
  public record Keyed(Seal.Role role, int keyColumns, Route route, Optional<Reduction> reduction)
      implements Form {}

  /** A free relation of at least one clause. */
  public static Definition of(Merge merge, List<Clause> clauses) {
    Atom head = clauses.getFirst().head();
    return new Definition(head.relation(), head.types(), merge, new Free(), clauses);
  }

  public Definition as(Form newForm) {
    return new Definition(name, types, merge, newForm, clauses);
  }

  public Definition stored() {
    return as(new Stored(new Seal.Temporary()));
  }

  /** The name must be one that {@code RelationStats.keptName} gave, or begin with one. */
  public Definition cached(List<Long> sources) {
    return as(new Stored(new Seal.Cached(sources)));
  }

  public Definition with(List<Clause> newClauses) {
    return new Definition(name, types, merge, form, newClauses);
  }

  public Seal.Role role() {
    return switch (form) {
      case Free _ -> new Seal.Temporary();
      case Stored stored -> stored.role();
      case Keyed keyed -> keyed.role();
    };
  }

  /** The columns that tell rows apart, by any of which the relation may be routed. */
  public List<Integer> keyColumns() {
    return Lists.upTo(merge == Merge.SET ? types.size() : types.size() - 1);
  }

  /** The types that its table holds. */
  public List<Type> sealedTypes() {
    if (form instanceof Keyed keyed && keyed.reduction().isPresent()) {
      return keyed.reduction().get().reducedTypes(types.subList(0, keyed.keyColumns()));
    }
    return merge == Merge.COUNT ? Lists.plus(Lists.pick(types, keyColumns()), Type.NUMBER) : types;
  }
}
