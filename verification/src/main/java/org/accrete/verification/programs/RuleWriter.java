package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.DeclaredRelation.Mark;

/** Writes one random rule that is safe, stratified and monotone. */
final class RuleWriter {
  private static final List<String> STATISTICS =
      List.of(
          "median",
          "stddev",
          "stddev",
          "quantile(0.16)",
          "quantile(0.9)",
          "quantile(0)",
          "quantile(1)");
  private static final Pattern WILDCARD = Pattern.compile("\\b_\\b");

  private final SeededRandom random;
  private final ValueDomain domain;
  private final List<DeclaredRelation> finished;
  private final List<DeclaredRelation> growing;
  private final BoundVariables scope = new BoundVariables();
  private final ExpressionWriter terms;

  /** A sum over several atoms may have no positional {@code _}. */
  private int namedWildcards;

  /**
   * @param finished the relations of earlier strata
   * @param growing the relations of this stratum if the rule is recursive, and otherwise none
   */
  RuleWriter(
      SeededRandom random,
      ValueDomain domain,
      List<DeclaredRelation> finished,
      List<DeclaredRelation> growing,
      double recklessness) {
    this.random = random;
    this.domain = domain;
    this.finished = finished;
    this.growing = growing;
    this.terms = new ExpressionWriter(random, domain, scope, recklessness);
  }

  String write(List<DeclaredRelation> heads) {
    List<DeclaredRelation> atoms = new ArrayList<>();
    for (int count = random.oneOf(1, 1, 2, 2, 2, 2, 3, 3, 4); count > 0; count--) {
      boolean recurs = !growing.isEmpty() && (atoms.isEmpty() || random.chance(0.3));
      atoms.add(random.pick(recurs ? growing : finished));
    }
    List<String> body = new ArrayList<>();
    random.shuffled(atoms).forEach(shape -> body.add(atom(shape)));
    for (int count = random.oneOf(0, 0, 0, 1, 1, 1, 2, 3); count > 0; count--) {
      body.add(extra());
    }
    List<String> written = heads.stream().map(this::head).toList();
    return String.join(", ", written) + " :- " + String.join(", ", random.shuffled(body)) + ".";
  }

  private String head(DeclaredRelation shape) {
    StringJoiner arguments = arguments(shape);
    List<String> used = new ArrayList<>();
    for (int column = 0; column < shape.types().size(); column++) {
      Type type = shape.types().get(column);
      List<String> unused = new ArrayList<>(scope.steady(type));
      unused.removeAll(used);
      if (shape.improves(column) && shape.mark() != Mark.COUNT && !growing.isEmpty()) {
        used.add(terms.merged(type, shape.mark()));
      } else if (!unused.isEmpty() && random.chance(0.85)) {
        used.add(random.chance(0.4) ? unused.getLast() : random.pick(unused));
      } else {
        used.add(random.chance(0.3) ? terms.leaf(type) : computed(type));
      }
      arguments.add(used.getLast());
    }
    return arguments.toString();
  }

  private String atom(DeclaredRelation shape) {
    StringJoiner arguments = arguments(shape);
    int joined = random.chance(0.93) ? random.below(Math.max(1, shape.types().size())) : -1;
    List<BoundVariables.Variable> before = scope.all();
    for (int column = 0; column < shape.types().size(); column++) {
      Type type = shape.readType(column);
      boolean partnered =
          before.stream().anyMatch(each -> each.type() == type && each.drift() == Mark.NONE);
      if (growing.contains(shape) && shape.improves(column)) {
        Mark drift = shape.mark() == Mark.MIN ? Mark.MIN : Mark.MAX;
        arguments.add(random.chance(0.15) ? "_" : scope.declare(type, drift));
        joined = -1;
      } else if ((column == joined && partnered) || random.chance(0.07)) {
        arguments.add(random.chance(0.12) ? terms.expression(type) : terms.leaf(type));
      } else {
        joined += column == joined ? 1 : 0;
        arguments.add(random.chance(0.1) ? "_" : scope.declare(type, Mark.NONE));
      }
    }
    return arguments.toString();
  }

  private String extra() {
    return switch (random.below(10)) {
      case 0, 1 -> "!" + lookUp();
      case 2, 3 -> aggregate(1);
      case 4 -> binding();
      case 5 -> range();
      case 6 -> "(%s ; %s)".formatted(terms.test(), random.chance(0.5) ? lookUp() : terms.test());
      default -> terms.test();
    };
  }

  /** An atom that binds nothing. */
  private String lookUp() {
    DeclaredRelation shape = random.pick(finished);
    StringJoiner arguments = arguments(shape);
    for (int column = 0; column < shape.types().size(); column++) {
      Type type = shape.readType(column);
      arguments.add(
          random.chance(0.2)
              ? "_"
              : random.chance(0.15) ? terms.expression(type) : terms.leaf(type));
    }
    return arguments.toString();
  }

  private String binding() {
    Type type = domain.type();
    String value = computed(type);
    String variable = scope.declare(type, Mark.NONE);
    return random.chance(0.8) ? variable + " = " + value : value + " = " + variable;
  }

  private String range() {
    Type type = domain.type() == Type.SYMBOL ? Type.NUMBER : numeric();
    String from = random.chance(0.5) ? terms.bounded(type) : terms.small(type, 0, 3);
    String to = random.chance(0.5) ? terms.bounded(type) : terms.small(type, 0, 6);
    String step =
        random.chance(0.7) ? "" : ", " + terms.small(type, type == Type.NUMBER ? -2 : 0, 3);
    return "%s = range(%s, %s%s)".formatted(scope.declare(type, Mark.NONE), from, to, step);
  }

  private String aggregate(int nesting) {
    List<BoundVariables.Variable> outer = scope.all();
    scope.restore(outer.stream().filter(variable -> variable.drift() == Mark.NONE).toList());
    List<String> body = new ArrayList<>();
    int atoms = random.oneOf(1, 1, 1, 2);
    for (int count = atoms; count > 0; count--) {
      body.add(atom(random.pick(finished)));
    }
    boolean ranks = domain.dialect() == Dialect.ORDERED && random.chance(0.4);
    if (ranks) {
      Type type = domain.type();
      body.add(
          "%s %s %s"
              .formatted(terms.leaf(type), random.oneOf("<", "<=", ">", ">="), terms.leaf(type)));
    }
    if (random.chance(0.4)) {
      boolean nests = nesting > 0 && random.chance(0.2);
      body.add(nests ? aggregate(nesting - 1) : random.chance(0.3) ? "!" + lookUp() : terms.test());
    }
    // An outer variable that was named in the body would turn local by being aggregated.
    scope.restore(
        scope.all().stream()
            .filter(each -> !outer.contains(each) || !body.toString().contains(each.name()))
            .toList());
    String function = random.oneOf("count", "count", "sum", "sum", "min", "max", "mean");
    if (domain.dialect() == Dialect.ORDERED && random.chance(0.8)) {
      function = ranks ? "count" : random.pick(STATISTICS);
    }
    if (function.equals("mean") && domain.dialect() == Dialect.PORTABLE) {
      function = "sum";
    }
    if (atoms > 1 && (function.equals("sum") || function.equals("mean"))) {
      for (int atom = 0; atom < atoms; atom++) {
        body.set(atom, WILDCARD.matcher(body.get(atom)).replaceAll(_ -> "_w" + namedWildcards++));
      }
    }
    Type type = function.equals("count") ? Type.NUMBER : numeric();
    type = function.equals("mean") ? Type.FLOAT : type;
    boolean plain = random.chance(domain.wild() && type != Type.FLOAT ? 0.3 : 0.8);
    String target = function.equals("count") ? "" : plain ? terms.leaf(type) : terms.bounded(type);
    scope.restore(outer);
    String result = scope.declare(STATISTICS.contains(function) ? Type.FLOAT : type, Mark.NONE);
    return "%s = %s %s : { %s }".formatted(result, function, target, String.join(", ", body));
  }

  private Type numeric() {
    Type type = domain.type();
    return type == Type.SYMBOL ? Type.NUMBER : type;
  }

  private String computed(Type type) {
    return growing.isEmpty() ? terms.expression(type) : terms.bounded(type);
  }

  private static StringJoiner arguments(DeclaredRelation shape) {
    return new StringJoiner(", ", shape.name() + "(", ")");
  }
}
