package org.accrete.verification.reference;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;

/**
 * An example in clingo's language. Clingo cannot replace a value by a better one, so {@code all_r}
 * keeps every value derived for relation r, up to a cap, and {@code final_r} picks from those.
 */
final class ClingoProgram {
  private final Example example;
  private final long cap;
  private final List<String> lines = new ArrayList<>();
  private int invented;

  ClingoProgram(Example example, long cap) {
    this.example = example;
    this.cap = cap;
    example
        .inputs()
        .forEach((name, rows) -> rows.forEach(row -> lines.add(atom("all_" + name, row) + ".")));
    example
        .program()
        .facts()
        .forEach(fact -> lines.add(call("all_" + fact.relation(), terms(fact.values())) + "."));
    example.program().relations().forEach(this::addMerging);
    for (Stratum stratum : example.program().strata()) {
      stratum.rules().forEach(rule -> addRule(rule, stratum));
    }
  }

  static String atom(String name, List<Value> row) {
    return call(
        name,
        row.stream()
            .map(it -> it instanceof Value.Symbol ? "\"" + it + "\"" : it.toString())
            .toList());
  }

  @Override
  public String toString() {
    return String.join("\n", lines);
  }

  private void addMerging(Relation relation) {
    String name = relation.name();
    List<String> columns = IntStream.range(0, relation.arity()).mapToObj(at -> "C" + at).toList();
    lines.add("#show final_%s/%d.".formatted(name, relation.arity()));
    if (!relation.mark().improves()) {
      lines.add(call("final_" + name, columns) + " :- " + call("all_" + name, columns) + ".");
      return;
    }
    String key =
        columns.subList(0, columns.size() - 1).stream().map(it -> it + ",").collect(joining());
    String function =
        relation.mark() == Mark.MIN ? "min" : relation.mark() == Mark.MAX ? "max" : "count";
    lines.add(
        "final_%s(%sV) :- all_%1$s(%2$s_), V = #%s { W : all_%1$s(%2$sW) }."
            .formatted(name, key, function));
    if (relation.mark() == Mark.COUNT) {
      lines.add(
          "least_%s(%sN) :- all_%1$s(%2$s_), N = 1..%d, N <= #count { W : all_%1$s(%2$sW) }."
              .formatted(name, key, cap));
    }
  }

  private void addRule(Rule rule, Stratum stratum) {
    Relation head = example.program().relation(rule.head().relation());
    List<String> arguments = terms(rule.head().arguments());
    List<String> body = body(rule.body(), stratum, false);
    if ((head.mark() == Mark.MIN || head.mark() == Mark.MAX)
        && head.types().getLast() == Type.NUMBER) {
      body.add(arguments.getLast() + (head.mark() == Mark.MIN ? " <= " + cap : " >= " + -cap));
    }
    lines.add(call("all_" + head.name(), arguments) + " :- " + String.join("; ", body) + ".");
  }

  private List<String> body(List<Literal> literals, Stratum stratum, boolean nested) {
    List<String> body = new ArrayList<>();
    for (Literal literal : literals) {
      body.add(
          switch (literal) {
            case Literal.Atom atom ->
                call(readName(atom.relation(), stratum), terms(atom.arguments()));
            case Literal.Negation negation -> negation(negation);
            case Literal.Equality(Term left, Term right) -> term(left) + " = " + term(right);
            case Literal.Test(Term condition) -> term(condition);
            case Literal.Range range -> range(range);
            case Literal.Aggregate aggregate when !nested -> aggregate(aggregate, stratum);
            case Literal.Aggregate _ ->
                throw new UnsupportedOperationException("nested aggregates");
          });
    }
    return body;
  }

  private String readName(String relation, Stratum stratum) {
    boolean counts = example.program().relation(relation).mark() == Mark.COUNT;
    return (!stratum.relations().contains(relation) ? "final_" : counts ? "least_" : "all_")
        + relation;
  }

  private String negation(Literal.Negation negation) {
    List<String> arguments =
        IntStream.range(0, example.program().relation(negation.relation()).arity())
            .map(negation.columns()::indexOf)
            .mapToObj(at -> at < 0 ? "_" : term(negation.arguments().get(at)))
            .toList();
    return "not " + call("final_" + negation.relation(), arguments);
  }

  private String range(Literal.Range range) {
    String from = term(range.from());
    String distance = "(" + term(range.to()) + " - " + from + ")";
    String step = range.step().map(this::term).orElse("(" + distance + " / |" + distance + "|)");
    String result = term(range.result());
    return step.equals("(0)")
        ? "%s = %s, %s != 0".formatted(result, from, distance)
        : "I%d = 0..30, %s = %s + I%1$d * %s, (%s - I%1$d * %4$s) * %4$s > 0"
            .formatted(invented++, result, from, step, distance);
  }

  private String aggregate(Literal.Aggregate aggregate, Stratum stratum) {
    List<String> tuple = new ArrayList<>(List.of(aggregate.value().map(this::term).orElse("1")));
    tuple.addAll(terms(aggregate.locals()));
    return "%s = #%s { %s : %s }; %1$s != #sup; %1$s != #inf"
        .formatted(
            term(aggregate.result()),
            aggregate.function().name().toLowerCase(Locale.ROOT),
            String.join(",", tuple),
            String.join(", ", body(aggregate.body(), stratum, true)));
  }

  private List<String> terms(List<? extends Term> terms) {
    return terms.stream().map(this::term).toList();
  }

  private String term(Term term) {
    return switch (term) {
      case Term.Variable variable -> "V" + variable.name().replace("#", "_");
      case Term.Constant constant -> "(" + constant.bits() + ")";
      case Term.Text text -> "\"" + text.text() + "\"";
      case Term.Apply apply -> template(apply).formatted(terms(apply.operands()).toArray());
    };
  }

  private static String template(Term.Apply apply) {
    return switch (apply.operator()) {
      case ADD -> "(%s + %s)";
      case SUBTRACT -> "(%s - %s)";
      case MULTIPLY -> "(%s * %s)";
      case DIVIDE -> "(%s / %s)";
      case MODULO -> "(%s \\ %s)";
      case NEGATE -> "(0 - %s)";
      case MIN -> "((%s + %s - |%1$s - %2$s|) / 2)";
      case MAX -> "((%s + %s + |%1$s - %2$s|) / 2)";
      case EQUAL -> "%s = %s";
      case NOT_EQUAL -> "%s != %s";
      case LESS -> "%s < %s";
      case LESS_OR_EQUAL -> "%s <= %s";
      case GREATER -> "%s > %s";
      case GREATER_OR_EQUAL -> "%s >= %s";
      default -> throw new IllegalArgumentException(apply.operator() + " is not portable");
    };
  }

  private static String call(String name, List<String> arguments) {
    return arguments.isEmpty() ? name : name + "(" + String.join(",", arguments) + ")";
  }
}
