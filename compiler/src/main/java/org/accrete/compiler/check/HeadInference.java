package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.program.Assertion;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.columns.Type;

/**
 * Declares a relation for each query and assertion, and gives its clause a head of that relation.
 */
final class HeadInference {
  private final Declarations declarations;
  private final ExpansionBudget budget;
  private int queries;
  private int assertions;

  HeadInference(Declarations declarations, ExpansionBudget budget) {
    this.declarations = declarations;
    this.budget = budget;
  }

  /** The answer has the variables that every alternative uses, unless they start with {@code _}. */
  Statement.Clause of(Statement.Query query) {
    List<List<Conjunct>> alternatives =
        DisjunctiveNormalForm.of(query.clause().body().orElseThrow());
    Map<String, Argument.Variable> shown = variables(alternatives.getFirst());
    alternatives.forEach(each -> shown.keySet().retainAll(variables(each).keySet()));
    shown.keySet().removeIf(name -> name.startsWith("_"));
    String name = Statement.Query.relation(++queries);
    return withHead(
        query.clause(), name, List.copyOf(shown.values()), Optional.empty(), Optional.of(query));
  }

  Statement.Clause of(Statement.Assertion assertion) {
    Token message = assertion.message();
    List<Argument.Variable> shown =
        Statement.Assertion.PLACEHOLDER
            .matcher(message.text())
            .results()
            .map(found -> found.group(1))
            .distinct()
            .map(name -> new Argument.Variable(name, message.span()))
            .toList();
    Set<String> known = new HashSet<>();
    DisjunctiveNormalForm.of(assertion.clause().body().orElseThrow())
        .forEach(each -> known.addAll(variables(each).keySet()));
    for (Argument.Variable variable : shown) {
      if (!known.contains(variable.name())) {
        throw message
            .span()
            .error(
                "the message shows `" + variable.name() + "`, which the conditions do not bind",
                "put a variable in the braces, or `$` and a parameter");
      }
    }
    Assertion checked = new Assertion(assertion.clause().span().position(), message.text());
    return withHead(
        assertion.clause(), "error#" + ++assertions, shown, Optional.of(checked), Optional.empty());
  }

  private Statement.Clause withHead(
      Statement.Clause clause,
      String relation,
      List<Argument.Variable> shown,
      Optional<Assertion> assertion,
      Optional<Statement.Query> query) {
    List<Argument> arguments = List.copyOf(shown);
    List<Type> types = types(clause.body().orElseThrow(), arguments);
    List<Statement.Column> columns = new ArrayList<>();
    for (Argument.Variable variable : shown) {
      Type type = types.get(columns.size());
      if (type == Type.SYMBOL && assertion.isPresent()) {
        throw variable
            .span()
            .error(
                "a message cannot show `" + variable.name() + "`, which is a symbol",
                "show a numeric column of the row instead");
      }
      Token name = new Token(Token.Kind.WORD, variable.name(), variable.span());
      columns.add(
          new Statement.Column(
              Relation.Mark.NONE,
              name,
              name.renamed(DeclaredType.of(type).name()),
              variable.span()));
    }
    Token name = new Token(Token.Kind.WORD, relation, clause.span());
    declarations.declareInferred(new Statement.Declaration(name, columns, false), assertion, query);
    return new Statement.Clause(
        List.of(new Formula.Atom(name, arguments, clause.span())),
        clause.body(),
        clause.text(),
        clause.span());
  }

  /** By the first alternative. The others are checked against the declaration that results. */
  private List<Type> types(Formula body, List<Argument> variables) {
    BodyFlattener.FlatBody flat =
        BodyFlattener.flatten(DisjunctiveNormalForm.of(body).getFirst(), variables, budget);
    return new RuleTyping(declarations, new SourceMap()).typesOfResults(flat);
  }

  private static Map<String, Argument.Variable> variables(List<Conjunct> conjuncts) {
    Map<String, Argument.Variable> variables = new LinkedHashMap<>();
    conjuncts.stream()
        .flatMap(conjunct -> conjunct.arguments().stream())
        .flatMap(argument -> argument.variables().stream())
        .sorted(Comparator.comparingInt(variable -> variable.span().start()))
        .forEach(variable -> variables.putIfAbsent(variable.name(), variable));
    return variables;
  }
}
