package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.DeclaredRelation.Mark;
import org.accrete.verification.reference.Value;

/** Writes one random program, stratum by stratum, and the rows of its inputs. */
final class ProgramWriter {
  private final SeededRandom random;
  private final List<String> lines = new ArrayList<>();
  private final List<DeclaredRelation> finished = new ArrayList<>();
  private final Map<String, List<List<Value>>> inputs = new LinkedHashMap<>();
  private final ValueDomain domain;
  private final double recklessness;
  private boolean sequel;

  private ProgramWriter(SeededRandom random, Dialect dialect, int values) {
    this.random = random;
    this.recklessness = dialect != Dialect.PORTABLE ? random.oneOf(0.0, 0.0, 0.03, 0.3) : 0;
    this.domain = new ValueDomain(random, dialect, values);
  }

  static ProgramWriter draw(SeededRandom random, Dialect dialect, ExampleSize size) {
    List<ClassicProgram> classics =
        switch (size) {
          case DEEP -> ClassicProgram.ALL;
          case BRITTLE -> ClassicProgram.BRITTLE;
          case COMPONENTS -> ClassicProgram.COMPONENTS;
          case SMALL, LARGE, TREES, STEPS -> List.of();
        };
    if (size == ExampleSize.TREES) {
      OrderedProgramWriter ordered = new OrderedProgramWriter(random);
      return new ProgramWriter(random, dialect, 1).with(ordered.text(), ordered.inputs());
    } else if (size == ExampleSize.STEPS) {
      SteppedProgramWriter stepped = new SteppedProgramWriter(random, dialect);
      return new ProgramWriter(random, dialect, 1).with(stepped.text(), stepped.inputs());
    }
    if (!classics.isEmpty()) {
      boolean brittle =
          size == ExampleSize.BRITTLE || (size == ExampleSize.COMPONENTS && random.chance(0.8));
      ClassicProgram classic = random.pick(classics);
      ProgramWriter writer =
          new ProgramWriter(
              random, dialect, random.between(classic.vertices() / 4, classic.vertices()));
      writer.addClassic(classic, brittle);
      if (!brittle) {
        writer.addInputs(random.below(2));
        writer.addStrata(random.oneOf(0, 0, 1, 2));
      }
      return writer;
    }
    boolean large = size == ExampleSize.LARGE;
    ProgramWriter writer =
        new ProgramWriter(
            random, dialect, large ? random.between(1_000, 10_000) : random.between(3, 16));
    writer.addInputs(random.between(1, 3));
    writer.addStrata(large ? 1 : random.between(1, 3));
    if (dialect == Dialect.ORDERED) {
      writer.finished.stream()
          .filter(_ -> random.chance(0.5))
          .forEach(shape -> writer.lines.add(new QuestionWriter(random, shape).question()));
    }
    return writer;
  }

  private ProgramWriter with(String text, Map<String, List<List<Value>>> rows) {
    lines.add(text);
    inputs.putAll(rows);
    return this;
  }

  /** A program whose inputs are the given outputs of another. */
  static ProgramWriter over(
      SeededRandom random, List<Relation> outputs, Map<String, Set<List<Value>>> rows) {
    ProgramWriter writer = new ProgramWriter(random, Dialect.WHOLE, random.between(3, 16));
    writer.sequel = true;
    for (Relation output : outputs) {
      writer.addInput(
          new DeclaredRelation(output.name(), output.readTypes(), Mark.NONE),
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

  private void addClassic(ClassicProgram classic, boolean tree) {
    List<Value> vertices = domain.pool(Type.NUMBER);
    vertices = random.chance(0.5) ? random.shuffled(vertices) : vertices;
    addInput(
        ClassicProgram.EDGE,
        tree
            ? Graphs.tree(random, vertices, random.oneOf(8, 30, 300))
            : Graphs.any(random, vertices));
    List<List<Value>> sources = domain.rows(ClassicProgram.SOURCE.types(), random.below(3));
    sources.add(List.of(vertices.getFirst()));
    addInput(ClassicProgram.SOURCE, sources);
    classic.derived().forEach(shape -> declare(shape, ".output"));
    lines.add(classic.rules());
    finished.addAll(classic.derived());
  }

  private void addInputs(int count) {
    int values = domain.pool(Type.NUMBER).size();
    for (int i = 0; i < count; i++) {
      DeclaredRelation shape = shape("in" + inputs.size(), random.chance(0.08));
      int most = values * Math.min(3, shape.types().size()) + 1;
      addInput(
          shape, domain.rows(shape.types(), random.chance(0.04) ? 0 : random.between(1, most)));
    }
  }

  private void addStrata(int count) {
    for (int i = 1; i <= count; i++) {
      addStratum(i == count);
    }
  }

  private void addInput(DeclaredRelation shape, List<List<Value>> rows) {
    declare(shape, ".input");
    if (domain.dialect() == Dialect.PORTABLE || random.chance(0.05)) {
      lines.add(".output " + shape.name());
    }
    inputs.put(shape.name(), rows);
    finished.add(shape);
  }

  private void addStratum(boolean last) {
    List<DeclaredRelation> stratum = new ArrayList<>();
    for (int count = random.oneOf(1, 1, 1, 2, 2, 3); count > 0; count--) {
      DeclaredRelation shape =
          shape((sequel ? "s" : "r") + (finished.size() + stratum.size()), random.chance(0.45));
      boolean shown = last || domain.dialect() == Dialect.PORTABLE || random.chance(0.6);
      declare(shape, shown ? ".output" : random.oneOf(".printsize", "// not shown:"));
      stratum.add(shape);
    }
    boolean recursive = random.chance(0.65);
    List<String> rules = new ArrayList<>();
    for (DeclaredRelation shape : stratum) {
      if (!sequel && random.chance(0.06)) {
        lines.add(".input " + shape.name());
        inputs.put(shape.name(), domain.rows(shape.types(), random.between(0, 8)));
      }
      for (int count = random.oneOf(0, 0, 0, 0, 1, 3); count > 0; count--) {
        rules.add(fact(shape));
      }
      for (int count = random.oneOf(1, 1, 1, 2); count > 0; count--) {
        rules.add(rule(shape, stratum, List.of()));
      }
      for (int count = recursive ? random.oneOf(1, 1, 2) : 0; count > 0; count--) {
        rules.add(rule(shape, stratum, stratum));
      }
    }
    lines.addAll(random.shuffled(rules));
    finished.addAll(stratum);
  }

  private String rule(
      DeclaredRelation head, List<DeclaredRelation> stratum, List<DeclaredRelation> growing) {
    List<DeclaredRelation> heads =
        random.chance(0.07) ? List.of(head, random.pick(stratum)) : List.of(head);
    return new RuleWriter(random, domain, finished, growing, recklessness).write(heads);
  }

  private String fact(DeclaredRelation shape) {
    return shape.types().stream()
        .map(domain::constant)
        .collect(Collectors.joining(", ", shape.name() + "(", ")."));
  }

  private DeclaredRelation shape(String name, boolean marked) {
    int arity =
        random.chance(0.06) ? random.oneOf(0, 0, 5, 6) : random.oneOf(1, 2, 2, 2, 2, 3, 3, 4);
    Mark mark = random.oneOf(Mark.MIN, Mark.MIN, Mark.MAX, Mark.MAX, Mark.COUNT, Mark.UNION);
    List<Type> types = Stream.generate(domain::type).limit(arity).toList();
    return new DeclaredRelation(name, types, marked && arity > 0 ? mark : Mark.NONE);
  }

  private void declare(DeclaredRelation shape, String directive) {
    lines.add(shape.declaration() + (random.chance(0.04) ? random.oneOf(" btree", " brie") : ""));
    lines.add(directive + " " + shape.name());
  }
}
