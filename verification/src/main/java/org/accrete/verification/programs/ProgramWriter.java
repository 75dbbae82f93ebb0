package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.base.columns.Type;
import org.accrete.language.program.Relation;
import org.accrete.verification.programs.Shape.Mark;
import org.accrete.verification.reference.Value;

/** Writes one random program, stratum by stratum, and the rows of its inputs. */
final class ProgramWriter {
  private final Dice dice;
  private final List<String> lines = new ArrayList<>();
  private final List<Shape> finished = new ArrayList<>();
  private final Map<String, List<List<Value>>> inputs = new LinkedHashMap<>();
  private final Domain domain;
  private final double recklessness;
  private boolean sequel;

  private ProgramWriter(Dice dice, Dialect dialect, int values) {
    this.dice = dice;
    this.recklessness = dialect == Dialect.WHOLE ? dice.oneOf(0.0, 0.0, 0.03, 0.3) : 0;
    this.domain = new Domain(dice, dialect, values);
  }

  static ProgramWriter draw(Dice dice, Dialect dialect, Size size) {
    List<Classic> classics =
        switch (size) {
          case DEEP -> Classic.ALL;
          case BRITTLE -> Classic.BRITTLE;
          case COMPONENTS -> Classic.COMPONENTS;
          case SMALL, LARGE -> List.of();
        };
    if (!classics.isEmpty()) {
      boolean brittle = size == Size.BRITTLE || (size == Size.COMPONENTS && dice.chance(0.8));
      Classic classic = dice.pick(classics);
      ProgramWriter writer =
          new ProgramWriter(
              dice, dialect, dice.between(classic.vertices() / 4, classic.vertices()));
      writer.addClassic(classic, brittle);
      if (!brittle) {
        writer.addInputs(dice.below(2));
        writer.addStrata(dice.oneOf(0, 0, 1, 2));
      }
      return writer;
    }
    boolean large = size == Size.LARGE;
    ProgramWriter writer =
        new ProgramWriter(dice, dialect, large ? dice.between(1_000, 10_000) : dice.between(3, 16));
    writer.addInputs(dice.between(1, 3));
    writer.addStrata(large ? 1 : dice.between(1, 3));
    return writer;
  }

  /** A program whose inputs are the given outputs of another. */
  static ProgramWriter over(Dice dice, List<Relation> outputs, Map<String, Set<List<Value>>> rows) {
    ProgramWriter writer = new ProgramWriter(dice, Dialect.WHOLE, dice.between(3, 16));
    writer.sequel = true;
    for (Relation output : outputs) {
      writer.addInput(
          new Shape(output.name(), output.readTypes(), Mark.NONE),
          List.copyOf(rows.getOrDefault(output.name(), Set.of())));
    }
    writer.addStrata(1);
    return writer;
  }

  String text() {
    return String.join("\n", lines) + "\n";
  }

  Map<String, List<List<Value>>> inputs() {
    return inputs;
  }

  private void addClassic(Classic classic, boolean tree) {
    List<Value> vertices = domain.pool(Type.NUMBER);
    vertices = dice.chance(0.5) ? dice.shuffled(vertices) : vertices;
    addInput(
        Classic.EDGE,
        tree ? Graphs.tree(dice, vertices, dice.oneOf(8, 30, 300)) : Graphs.any(dice, vertices));
    List<List<Value>> sources = domain.rows(Classic.SOURCE.types(), dice.below(3));
    sources.add(List.of(vertices.getFirst()));
    addInput(Classic.SOURCE, sources);
    classic.derived().forEach(shape -> declare(shape, ".output"));
    lines.add(classic.rules());
    finished.addAll(classic.derived());
  }

  private void addInputs(int count) {
    int values = domain.pool(Type.NUMBER).size();
    for (int i = 0; i < count; i++) {
      Shape shape = shape("in" + inputs.size(), dice.chance(0.08));
      int most = values * Math.min(3, shape.types().size()) + 1;
      addInput(shape, domain.rows(shape.types(), dice.chance(0.04) ? 0 : dice.between(1, most)));
    }
  }

  private void addStrata(int count) {
    for (int i = 1; i <= count; i++) {
      addStratum(i == count);
    }
  }

  private void addInput(Shape shape, List<List<Value>> rows) {
    declare(shape, ".input");
    if (domain.dialect() == Dialect.PORTABLE || dice.chance(0.05)) {
      lines.add(".output " + shape.name());
    }
    inputs.put(shape.name(), rows);
    finished.add(shape);
  }

  private void addStratum(boolean last) {
    List<Shape> stratum = new ArrayList<>();
    for (int count = dice.oneOf(1, 1, 1, 2, 2, 3); count > 0; count--) {
      Shape shape =
          shape((sequel ? "s" : "r") + (finished.size() + stratum.size()), dice.chance(0.45));
      boolean shown = last || domain.dialect() == Dialect.PORTABLE || dice.chance(0.6);
      declare(shape, shown ? ".output" : dice.oneOf(".printsize", "// not shown:"));
      stratum.add(shape);
    }
    boolean recursive = dice.chance(0.65);
    List<String> rules = new ArrayList<>();
    for (Shape shape : stratum) {
      if (!sequel && dice.chance(0.06)) {
        lines.add(".input " + shape.name());
        inputs.put(shape.name(), domain.rows(shape.types(), dice.between(0, 8)));
      }
      for (int count = dice.oneOf(0, 0, 0, 0, 1, 3); count > 0; count--) {
        rules.add(fact(shape));
      }
      for (int count = dice.oneOf(1, 1, 1, 2); count > 0; count--) {
        rules.add(rule(shape, stratum, List.of()));
      }
      for (int count = recursive ? dice.oneOf(1, 1, 2) : 0; count > 0; count--) {
        rules.add(rule(shape, stratum, stratum));
      }
    }
    lines.addAll(dice.shuffled(rules));
    finished.addAll(stratum);
  }

  private String rule(Shape head, List<Shape> stratum, List<Shape> growing) {
    List<Shape> heads = dice.chance(0.07) ? List.of(head, dice.pick(stratum)) : List.of(head);
    return new RuleWriter(dice, domain, finished, growing, recklessness).write(heads);
  }

  private String fact(Shape shape) {
    return shape.types().stream()
        .map(domain::constant)
        .collect(Collectors.joining(", ", shape.name() + "(", ")."));
  }

  private Shape shape(String name, boolean marked) {
    int arity = dice.chance(0.06) ? dice.oneOf(0, 0, 5, 6) : dice.oneOf(1, 2, 2, 2, 2, 3, 3, 4);
    Mark mark = dice.oneOf(Mark.MIN, Mark.MIN, Mark.MAX, Mark.MAX, Mark.COUNT, Mark.UNION);
    List<Type> types = Stream.generate(domain::type).limit(arity).toList();
    return new Shape(name, types, marked && arity > 0 ? mark : Mark.NONE);
  }

  private void declare(Shape shape, String directive) {
    lines.add(shape.declaration() + (dice.chance(0.04) ? dice.oneOf(" btree", " brie") : ""));
    lines.add(directive + " " + shape.name());
  }
}
