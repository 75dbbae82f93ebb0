package org.accrete.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/** Prints a checked program with nothing left implicit. */
final class ProgramListing {
  private ProgramListing() {}

  static String of(Program program) {
    List<String> lines = new ArrayList<>();
    for (Relation relation : program.relations()) {
      if (relation.isInput() || relation.isOutput() || relation.printSize()) {
        lines.add(relation.toString().replace("\t", "\\t"));
      }
    }
    program.facts().forEach(fact -> lines.add(fact.relation() + terms(fact.values())));
    for (Stratum stratum : program.strata()) {
      if (!stratum.rules().isEmpty()) {
        lines.add((stratum.recursive() ? "recursive " : "stratum ") + stratum.relations());
      }
      stratum
          .rules()
          .forEach(rule -> lines.add("  " + literal(rule.head()) + " :- " + body(rule.body())));
    }
    return String.join("\n", lines);
  }

  private static String body(List<Literal> body) {
    return body.stream().map(ProgramListing::literal).collect(Collectors.joining(", "));
  }

  private static String literal(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> atom.relation() + terms(atom.arguments());
      case Literal.Negation not -> "!" + not.relation() + not.columns() + terms(not.arguments());
      case Literal.Equality equality -> term(equality.left()) + " = " + term(equality.right());
      case Literal.Test test -> term(test.condition());
      case Literal.Range range -> "range" + terms(range.terms());
      case Literal.Aggregate each ->
          "%s = %s%s by%s over%s { %s }"
              .formatted(
                  term(each.result()),
                  each.function(),
                  terms(each.value().stream().toList()),
                  terms(each.outer()),
                  terms(each.locals()),
                  body(each.body()));
    };
  }

  private static String terms(List<? extends Term> terms) {
    return terms.stream().map(ProgramListing::term).collect(Collectors.joining(", ", "(", ")"));
  }

  /** Numbers go unmarked; other types get their initial. */
  private static String term(Term term) {
    String mark = term.type() == Type.NUMBER ? "" : ":" + term.type().name().charAt(0);
    return switch (term) {
      case Term.Variable variable -> variable.name() + mark;
      case Term.Constant constant ->
          Values.print(term.type(), constant.bits(), new SymbolDictionary()) + mark;
      case Term.Text text -> "<" + text.text() + ">";
      case Term.Apply apply -> apply.operator() + terms(apply.operands()) + mark;
    };
  }
}
