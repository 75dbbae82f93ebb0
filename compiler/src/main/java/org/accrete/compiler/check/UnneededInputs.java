package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.syntax.Statement;

/**
 * For a program with {@code .only}, takes away the inputs that the chosen relations do not depend
 * on. So one part of a library program can be run without the data that its other parts need.
 *
 * <p>A rule stays if every row that it derives would also be derived with those inputs. So an
 * assertion still checks the data that is read, and fails only where the whole program would.
 */
final class UnneededInputs {
  /** The relations that may lack rows. */
  private final Set<String> incomplete = new HashSet<>();

  /** Those of them that are empty, or whose merged values may not be the final ones. */
  private final Set<String> unreadable = new HashSet<>();

  private final Set<Integer> keptRules = new HashSet<>();
  private final Set<String> withFacts;
  private final Set<String> improving;

  private UnneededInputs(Program program, Set<String> kept) {
    withFacts = program.facts().stream().map(Fact::relation).collect(Collectors.toSet());
    improving =
        program.relations().stream()
            .filter(relation -> relation.mark().improves())
            .map(Relation::name)
            .collect(Collectors.toSet());
    Set<String> needed =
        new HashSet<>(program.neededBy(program.outputs().stream().map(Relation::name).toList()));
    needed.addAll(kept);
    needed.addAll(program.describedBy(needed));
    program.inputs().stream()
        .map(Relation::name)
        .filter(input -> !needed.contains(input))
        .forEach(incomplete::add);
    program.relations().stream()
        .filter(relation ->
            relation.inputs().stream()
                .anyMatch(input -> input.snapshotsOf().filter(incomplete::contains).isPresent()))
        .forEach(relation -> incomplete.add(relation.name()));
    program.strata().forEach(this::chooseRules);
  }

  /**
   * The shell's {@code .only} is not the user's choice, so it names the inputs that still count.
   */
  private static Set<String> keptInputs(List<Statement> statements) {
    return statements.stream()
        .flatMap(each ->
            each instanceof Statement.Pragma(String key, String names) && key.equals("keep-inputs")
                ? Stream.of(names.split(",", -1))
                : Stream.empty())
        .collect(Collectors.toSet());
  }

  static Program remove(Program program, List<Statement> statements) {
    UnneededInputs unneeded = new UnneededInputs(program, keptInputs(statements));
    List<Relation> relations = program.relations().stream().map(unneeded::reduced).toList();
    List<Rule> rules = new ArrayList<>();
    for (Rule rule : program.rules()) {
      if (unneeded.keptRules.contains(rule.number())) {
        rules.add(new Rule(rules.size(), rule.position(), rule.text(), rule.head(), rule.body()));
      }
    }
    return new Program(
        relations,
        List.copyOf(rules),
        program.facts(),
        new DependencyGraph(relations, rules).strata(),
        program.parameters(),
        program.disabledPasses(),
        program.warnings());
  }

  /** The strata that this one reads have been seen. */
  private void chooseRules(Stratum stratum) {
    Set<String> own = new HashSet<>(stratum.relations());
    List<Rule> rules = stratum.rules();
    if (Stream.concat(own.stream(), rules.stream().flatMap(UnneededInputs::reads))
        .anyMatch(incomplete::contains)) {
      incomplete.addAll(own);
      own.stream().filter(improving::contains).forEach(unreadable::add);
      rules = rules.stream().filter(rule -> rule.body().stream().allMatch(this::isSafe)).toList();
      if (own.stream().noneMatch(withFacts::contains)
          && rules.stream().allMatch(rule -> reads(rule).anyMatch(own::contains))) {
        unreadable.addAll(own);
        return;
      }
    }
    rules.forEach(rule -> keptRules.add(rule.number()));
  }

  /** A negation or an aggregate needs every row. */
  private boolean isSafe(Literal literal) {
    return literal instanceof Literal.Atom atom
        ? !unreadable.contains(atom.relation())
        : literal.relations().noneMatch(incomplete::contains);
  }

  private Relation reduced(Relation relation) {
    return incomplete.contains(relation.name())
        ? new Relation(
            relation.name(),
            relation.columns(),
            relation.mark(),
            List.of(),
            List.of(),
            false,
            unreadable.contains(relation.name()) ? Optional.empty() : relation.assertion(),
            relation.ordering())
        : relation;
  }

  private static Stream<String> reads(Rule rule) {
    return rule.body().stream().flatMap(Literal::relations);
  }
}
