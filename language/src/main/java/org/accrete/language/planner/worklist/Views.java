package org.accrete.language.planner.worklist;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.Situation;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;

/** Finds the relations that need no stage. */
final class Views {
  private Views() {}

  /** The relation as columns of finished ones, if its clauses do no more than select those. */
  static Optional<Extent> of(
      Definition definition, Map<String, Extent> inputs, Situation situation) {
    boolean plain = definition.merge() == Merge.SET && definition.form() instanceof Definition.Free;
    if (definition.form() instanceof Definition.Stored
        || !(plain || definition.clauses().isEmpty())) {
      return Optional.empty();
    }
    List<Feed> feeds = new ArrayList<>();
    List<List<Integer>> swaps = new ArrayList<>();
    for (Clause clause : definition.clauses()) {
      Atom atom = clause.projected().orElse(null);
      if (atom == null) {
        return Optional.empty();
      }
      List<Integer> columns = atom.columnsOf(clause.head().variables());
      Extent input = inputs.get(atom.relation());
      if (input != null) {
        input.feeds().forEach(feed -> feeds.add(feed.select(columns)));
      } else if (atom.relation().equals(definition.name()) && swaps.isEmpty() && isSwap(columns)) {
        swaps.add(columns);
      } else {
        return Optional.empty();
      }
    }
    for (List<Integer> columns : swaps) {
      List.copyOf(feeds).forEach(feed -> feeds.add(feed.select(columns)));
    }
    return Optional.of(new Extent(definition.name(), definition.sealedTypes(), feeds, situation));
  }

  /** Whether selecting the columns twice changes nothing, so that once reaches the fixpoint. */
  private static boolean isSwap(List<Integer> columns) {
    return Lists.pick(columns, columns).equals(Lists.upTo(columns.size()));
  }
}
