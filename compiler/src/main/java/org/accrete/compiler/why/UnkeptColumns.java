package org.accrete.compiler.why;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.ColumnUse;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Values;

/**
 * The inputs whose last column may not hold the file's values. A command that reads a file for one
 * query puts the default there if no rule reads that column, so an explanation leaves it out.
 */
record UnkeptColumns(Set<String> relations) {
  /** {@code facts} are the rows that came with the query. */
  static UnkeptColumns of(Program program, List<String> facts) {
    Map<String, List<String>> given =
        facts.stream().collect(Collectors.groupingBy(Compiler::relationOf));
    return new UnkeptColumns(
        given.entrySet().stream()
            .filter(
                each -> hasOnlyDefaults(program, program.relation(each.getKey()), each.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()));
  }

  private static boolean hasOnlyDefaults(Program program, Relation relation, List<String> facts) {
    Set<Term.Value> defaults =
        relation.inputs().stream()
            .flatMap(input -> Stream.ofNullable(input.parameters().get("default")))
            .flatMap(text -> lastValue(relation, text).stream())
            .collect(Collectors.toSet());
    return !defaults.isEmpty()
        && !ColumnUse.isRead(program, relation, relation.arity() - 1)
        && facts.stream()
            .allMatch(fact -> defaults.contains(Compiler.fact(program, fact).values().getLast()));
  }

  private static Optional<Term.Value> lastValue(Relation relation, String text) {
    try {
      return relation.types().stream()
          .reduce((_, last) -> last)
          .map(type -> new Term.Constant(Values.parseNumeric(type, text), type));
    } catch (IllegalArgumentException _) {
      // No file can have been read with such a default.
      return Optional.empty();
    }
  }

  /** The same, with {@code _} for a value that was not kept. */
  Literal hiddenIn(Literal literal) {
    if (!(literal instanceof Literal.Atom(String relation, List<Term> arguments))
        || !relations.contains(relation)) {
      return literal;
    }
    Term blank = new Term.Variable("_", arguments.getLast().type());
    return new Literal.Atom(
        relation, Stream.concat(Literals.key(arguments).stream(), Stream.of(blank)).toList());
  }
}
