package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/**
 * Turns chosen numbers in a program's rules into facts, as a database makes parameters of a
 * statement's literals. Programs that differ only in those then have one {@link QueryTemplate}. The
 * numbers are counted in the order in which the rules have them.
 */
public final class RuleConstants {
  private final Program program;
  private final IntPredicate isLifted;
  private final List<Term.Constant> values = new ArrayList<>();
  private final List<Term.Variable> variables = new ArrayList<>();
  private final List<Fact> facts = new ArrayList<>();
  private final List<Rule> rules;

  public RuleConstants(Program program, IntPredicate isLifted) {
    this.program = program;
    this.isLifted = isLifted;
    rules = program.rules().stream().map(this::lift).toList();
  }

  /** All of them, lifted or not. */
  public List<Term.Constant> values() {
    return values;
  }

  /** The same program, in which each chosen number is the one fact of a relation of its own. */
  public Program lifted() {
    return new Program(
        Lists.concat(
            program.relations(), variables.stream().map(RuleConstants::relationOf).toList()),
        rules,
        Lists.concat(program.facts(), facts),
        Stream.concat(
                variables.stream().map(each -> new Stratum(List.of(each.name()), List.of(), false)),
                program.strata().stream().map(each -> each.withRulesOf(rules)))
            .toList(),
        program.parameters(),
        program.disabledPasses(),
        program.warnings());
  }

  private static Relation relationOf(Term.Variable variable) {
    List<Relation.Column> columns = List.of(new Relation.Column("value", variable.type()));
    return new Relation(
        variable.name(),
        columns,
        Relation.Mark.NONE,
        List.of(),
        List.of(),
        false,
        Optional.empty());
  }

  /** The new atoms come first, since an aggregate must stay next to the repeat of its body. */
  private Rule lift(Rule rule) {
    int first = variables.size();
    Literal.Atom head = new Literal.Atom(rule.head().relation(), liftAll(rule.head().arguments()));
    List<Literal> body = rule.body().stream().map(this::lift).toList();
    List<Literal.Atom> atoms =
        since(first).stream().map(each -> new Literal.Atom(each.name(), List.of(each))).toList();
    return new Rule(rule.number(), rule.position(), rule.text(), head, Lists.concat(atoms, body));
  }

  private Literal lift(Literal literal) {
    return switch (literal) {
      case Literal.Atom(String relation, List<Term> arguments) ->
          new Literal.Atom(relation, liftAll(arguments));
      case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) ->
          new Literal.Negation(relation, columns, liftAll(arguments));
      case Literal.Equality(Term left, Term right) -> new Literal.Equality(lift(left), lift(right));
      case Literal.Test(Term condition) -> new Literal.Test(lift(condition));
      case Literal.Range(Term.Variable result, Term from, Term to, Optional<Term> step) ->
          new Literal.Range(result, lift(from), lift(to), step.map(this::lift));
      case Literal.Aggregate aggregate -> {
        int first = variables.size();
        Optional<Term> value = aggregate.value().map(this::lift);
        List<Literal> body = aggregate.body().stream().map(this::lift).toList();
        yield new Literal.Aggregate(
            aggregate.function(),
            aggregate.result(),
            value,
            body,
            Lists.concat(aggregate.outer(), since(first)),
            aggregate.locals(),
            aggregate.repeated(),
            aggregate.fraction(),
            aggregate.guard());
      }
    };
  }

  private Term lift(Term term) {
    if (term instanceof Term.Apply(ScalarOperator operator, List<Term> operands, Type type)) {
      return new Term.Apply(operator, liftAll(operands), type);
    } else if (term instanceof Term.Constant constant) {
      int number = values.size();
      values.add(constant);
      if (isLifted.test(number)) {
        variables.add(new Term.Variable("constant #" + number, constant.type()));
        facts.add(new Fact(variables.getLast().name(), List.of(constant)));
        return variables.getLast();
      }
    }
    return term;
  }

  private List<Term> liftAll(List<Term> terms) {
    return terms.stream().map(this::lift).toList();
  }

  private List<Term.Variable> since(int first) {
    return List.copyOf(variables.subList(first, variables.size()));
  }
}
