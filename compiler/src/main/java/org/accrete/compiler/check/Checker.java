package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.columns.Type;

/** Runs the checks in order. A phase reports an error for each statement at fault, then stops. */
public final class Checker {
  private final ErrorCollector errors = new ErrorCollector();
  private final SourceMap sourceMap = new SourceMap();
  private final ExpansionBudget budget = new ExpansionBudget();
  private final List<Rule> rules = new ArrayList<>();
  private final List<Fact> facts = new ArrayList<>();
  private final List<Statement.Clause> clauses = new ArrayList<>();
  private final List<Program.Parameter> parameters = new ArrayList<>();
  private final Declarations declarations;

  private Checker(List<Statement> statements) {
    declarations = new Declarations(statements, errors);
  }

  public static Program check(List<Statement> statements) {
    return new Checker(statements).program(statements);
  }

  /** Checks an atom of constants against a program's declarations. */
  public static Fact fact(Program program, Formula.Atom atom) {
    List<String> names = program.relations().stream().map(Relation::name).toList();
    Relation relation =
        program
            .find(atom.relation().text())
            .orElseThrow(
                () -> NameSuggestions.unknown("relation", atom.relation(), names, ".decl"));
    if (!atom.columnNames().isEmpty()) {
      throw atom.span()
          .error("this fact names its columns", "give the values in the declared order");
    }
    Declarations.checkArity(relation, atom);
    List<Term.Value> values = new ArrayList<>();
    for (Argument argument : atom.arguments()) {
      if (!(withInfinity(argument) instanceof Argument.Constant constant)) {
        throw argument
            .span()
            .error(
                argument.span().quoted() + " is not a constant",
                "give the value itself; symbols go in double quotes");
      }
      values.add(ConstantTyping.datum(constant, relation.types().get(values.size())));
    }
    return new Fact(relation.name(), List.copyOf(values));
  }

  /** A fact by itself has no variables, so it can spell an infinity as outputs do. */
  private static Argument withInfinity(Argument argument) {
    String text = argument.span().text();
    return text.equals("inf") || text.equals("-inf")
        ? new Argument.Constant(Token.Kind.FLOAT, text, argument.span())
        : argument;
  }

  private Program program(List<Statement> statements) {
    HeadInference heads = new HeadInference(declarations, budget);
    for (Statement statement : statements) {
      errors.collect(() -> {
        switch (PiSubstitution.apply(statement, declarations, budget)) {
          case Statement.Clause clause -> add(clause);
          case Statement.Query query -> add(heads.of(query));
          case Statement.Assertion assertion -> add(heads.of(assertion));
          case Statement.Parameter parameter -> add(parameter);
          default -> {}
        }
      });
    }
    errors.stopIfAny();

    // Only now are the queries' answers declared.
    for (Statement statement : statements) {
      if (statement instanceof Statement.Only(Token name)) {
        errors.collect(() -> declarations.declaration(name));
      }
    }
    errors.stopIfAny();

    List<Relation> relations = declarations.relations();
    DependencyGraph dependencies = new DependencyGraph(relations, rules);
    List<Stratum> strata = dependencies.strata();
    Map<String, StepOrder> stepped = new HashMap<>();
    for (Stratum stratum : strata) {
      StepOrder.of(stratum, declarations::relation)
          .ifPresentOrElse(
              order -> stratum.relations().forEach(name -> stepped.put(name, order)),
              () -> checkOrdered(stratum, dependencies));
    }
    errors.stopIfAny();

    for (Rule rule : rules) {
      StepOrder steps = stepped.get(rule.head().relation());
      errors.collect(() -> {
        if (steps == null) {
          checkMonotone(rule, strata, dependencies);
        } else {
          checkMonotone(rule, steps);
        }
      });
    }
    errors.stopIfAny();
    strata.stream()
        .filter(Stratum::recursive)
        .flatMap(stratum -> stratum.relations().stream())
        .forEach(this::checkUnlimited);
    Program checked =
        new Program(
            relations,
            List.copyOf(rules),
            List.copyOf(facts),
            strata,
            List.copyOf(parameters),
            Statement.Pragma.disabledPasses(statements),
            List.of());
    SingleRowRelations singleRow = new SingleRowRelations(checked);
    for (Statement.Clause clause : clauses) {
      errors.collect(() -> AmbiguousSums.check(clause, declarations, singleRow));
    }
    errors.stopIfAny();
    Program whole =
        new Program(
            relations,
            checked.rules(),
            checked.facts(),
            strata,
            checked.parameters(),
            checked.disabledPasses(),
            Warnings.of(statements, clauses, checked, singleRow, declarations, sourceMap));
    return statements.stream().anyMatch(Statement.Only.class::isInstance)
        ? UnneededInputs.remove(whole, statements)
        : whole;
  }

  /** If a column looks like a counter, a refusal says why the recursion is not one by steps. */
  private void checkOrdered(Stratum stratum, DependencyGraph dependencies) {
    KeyOrder order = KeyOrder.of(stratum, declarations::relation).orElse(null);
    if (order == null
        || stratum.rules().stream().allMatch(rule -> order.circularRead(rule).isEmpty())) {
      return;
    }
    if (CounterSearch.in(stratum, declarations::relation).orElse(null)
        instanceof CounterSearch.Obstacle(Literal place, String reason, String remedy)) {
      errors.collect(() -> {
        throw sourceMap.of(place).error("cannot stratify by steps: " + reason, remedy);
      });
      return;
    }
    for (Rule rule : stratum.rules()) {
      errors.collect(() -> dependencies.checkOrdered(rule, order, sourceMap));
    }
  }

  private void checkMonotone(Rule rule, StepOrder steps) {
    Monotonicity.check(
        rule, declarations, steps.growingAtoms(rule.head(), rule.body())::contains, sourceMap);
  }

  /** If the rule would do in a recursion by steps, a refusal says why this one is none. */
  private void checkMonotone(Rule rule, List<Stratum> strata, DependencyGraph dependencies) {
    try {
      Monotonicity.check(
          rule, declarations, atom -> dependencies.isRecursive(rule, atom.relation()), sourceMap);
    } catch (ProgramError refusal) {
      for (Stratum stratum : strata) {
        if (stratum.isOrdered()
            && stratum.relations().contains(rule.head().relation())
            && CounterSearch.in(stratum, declarations::relation).orElse(null)
                instanceof CounterSearch.Found(StepOrder steps)) {
          checkMonotone(rule, steps);
          List<Literal.Atom> growing = steps.growingAtoms(rule.head(), rule.body());
          StepRead early =
              steps.reads(rule).stream()
                  .filter(read ->
                      read.literal() instanceof Literal.Atom atom
                          && !read.isStrict()
                          && !growing.contains(atom))
                  .filter(read -> declarations.relation(read.relation()).mark().improves())
                  .findFirst()
                  .orElseThrow(() -> refusal);
          throw sourceMap
              .of(early.literal())
              .error(
                  "the rule needs the final value of `%s` here, but finished relations bind every counter, so no step waits for another"
                      .formatted(early.relation()),
                  "read the value with an aggregate, which does wait, as in `x = min y : { r(i, y)"
                      + " }`; or bound the counter by a comparison, such as `i < 10`, in place of"
                      + " a relation");
        }
      }
      throw refusal;
    }
  }

  private void checkUnlimited(String recursive) {
    if (declarations.relation(recursive).ordering().isLimited()) {
      throw declarations
          .placeOf(recursive)
          .error(
              "a question with a limit cannot depend on its own answer",
              "derive the recursion in a relation of its own, and ask about that");
    }
  }

  private void add(Statement.Parameter parameter) {
    Type type = declarations.declaredType(parameter.type().orElseThrow()).primitive();
    ConstantTyping.datum(parameter.value(), type);
    parameters.add(new Program.Parameter(parameter.name().text(), type, parameter.value().text()));
  }

  private void add(Statement.Clause clause) {
    clauses.add(clause);
    List<List<Conjunct>> alternatives =
        clause.body().map(DisjunctiveNormalForm::of).orElse(List.of(List.of()));
    for (Formula.Atom head : clause.heads()) {
      for (List<Conjunct> alternative : alternatives) {
        add(clause, head, alternative);
      }
    }
  }

  private void add(Statement.Clause clause, Formula.Atom writtenHead, List<Conjunct> conjuncts) {
    BodyFlattener.FlatBody flat = BodyFlattener.flatten(conjuncts, writtenHead.arguments(), budget);
    Formula.Atom head =
        new Formula.Atom(writtenHead.relation(), flat.results(), writtenHead.span());
    RuleTyping typing = new RuleTyping(declarations, sourceMap);
    Supplier<List<Literal>> typedBody = typing.body(flat.literals());
    Literal.Atom typedHead = typing.head(head).get();
    List<Literal> body = typedBody.get();
    Grounding.check(flat.literals(), flat.results(), Set.of());
    Subtyping.check(head, flat.literals(), declarations);

    if (body.isEmpty() && typedHead.arguments().stream().allMatch(Term.Value.class::isInstance)) {
      List<Term.Value> values = typedHead.arguments().stream().map(Term.Value.class::cast).toList();
      facts.add(new Fact(typedHead.relation(), values));
    } else {
      rules.add(new Rule(rules.size(), clause.span().position(), clause.text(), typedHead, body));
    }
  }
}
