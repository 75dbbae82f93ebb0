package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.compiler.check.AskedKeys;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.SplitRule;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.plan.Store.Merge;

/**
 * What finished relations say of an ordered recursion: which keys it may have, and which they read.
 */
final class KeyLinks {
  private final KeyOrder order;
  private final Map<String, String> possible = new HashMap<>();
  private final List<LinkedRule> rules;

  /** Defines the links and the possible keys in the scope. */
  KeyLinks(KeyOrder order, List<SplitRule> split, LoweringScope scope) {
    this.order = order;
    for (Relation relation : order.relations()) {
      possible.put(
          KeyOrder.possibleKeys(relation.name()), scope.name("possible keys of", relation.name()));
    }
    rules =
        split.stream()
            .map(rule -> LinkedRule.of(rule, scope, name -> possible.getOrDefault(name, name)))
            .toList();
    for (Relation relation : order.relations()) {
      String name = possible(relation.name());
      List<Clause> clauses =
          rulesOf(relation.name()).stream()
              .map(rule -> rule.clause(name, rule.key(), rule.links().goals()))
              .toList();
      scope.define(Definition.of(Merge.SET, clauses));
    }
  }

  List<LinkedRule> rules() {
    return rules;
  }

  List<LinkedRule> rulesOf(String relation) {
    return rules.stream().filter(rule -> rule.relation().equals(relation)).toList();
  }

  /** The relation of {@link KeyOrder#possibleKeys}. */
  String possible(String relation) {
    return Objects.requireNonNull(possible.get(KeyOrder.possibleKeys(relation)));
  }

  /** Clauses for the keys of the relation that are read, unless they are plainly possible ones. */
  List<Clause> readWithoutRules(String relation) {
    List<Clause> clauses = new ArrayList<>();
    for (LinkedRule rule : rules) {
      for (LinkedRule.KeyRead read : rule.reads(order)) {
        if (read.atom().relation().equals(relation)
            && Lists.ofKind(Literal.Atom.class, read.body().finished()).stream()
                .noneMatch(atom -> showsPossible(atom, relation, order.keyOf(read.atom())))) {
          clauses.add(rule.clause("", read.key(), read.goals()));
        }
      }
    }
    return clauses;
  }

  /**
   * Whether every row of the atom's relation gives a key to some rule, and this key lies there. A
   * key that is read is also asked for, so that condition of a rule holds.
   */
  private boolean showsPossible(Literal.Atom atom, String relation, List<Variable> key) {
    for (LinkedRule rule : rulesOf(relation)) {
      List<Literal> finished =
          rule.split().body().finished().stream()
              .filter(each -> each.relations().noneMatch(AskedKeys::isAskedKeys))
              .toList();
      if (finished.size() == 1
          && finished.getFirst() instanceof Literal.Atom source
          && source.relation().equals(atom.relation())
          && source.arguments().equals(source.variables())
          && Lists.pick(atom.arguments(), Lists.positions(source.variables(), rule.split().key()))
              .equals(key)) {
        return true;
      }
    }
    return atom.equals(new Literal.Atom(KeyOrder.possibleKeys(relation), List.copyOf(key)));
  }
}
