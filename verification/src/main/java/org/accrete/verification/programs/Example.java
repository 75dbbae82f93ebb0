package org.accrete.verification.programs;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.ReferenceEvaluator;
import org.accrete.verification.reference.StepBudget;
import org.accrete.verification.reference.Undecided;
import org.accrete.verification.reference.Value;

/** A program, its input, and how the reference evaluator says that it ends. */
public record Example(
    String text, Program program, Map<String, List<List<Value>>> inputs, Outcome expected) {
  /** What errors call the program. */
  public static final String FILE = "program.dl";

  public static Example draw(SeededRandom random, Dialect dialect, ExampleSize size) {
    return firstGood(random, size, () -> ProgramWriter.draw(random, dialect, size));
  }

  public static Example of(String text, Map<String, List<List<Value>>> inputs) {
    return of(text, inputs, ExampleSize.SMALL);
  }

  /** Shortest paths round a negative cycle. */
  public static Example endless() {
    String text =
        """
        .decl distance(vertex: number, min length: number) .output distance
        distance(0, 0).
        distance((x + 1) % 5, d - 1) :- distance(x, d).
        """;
    return new Example(text, Compiler.compile(FILE, text), Map.of(), new Outcome.Endless());
  }

  /** A random program that reads this one's outputs, if it has some and they are small. */
  public Optional<Example> sequel(SeededRandom random) {
    return expected instanceof Outcome.Fixpoint(var rows)
            && !program.outputs().isEmpty()
            && rows() <= ExampleSize.SMALL.mostRows
        ? Optional.of(
            firstGood(
                random,
                ExampleSize.SMALL,
                () -> ProgramWriter.over(random, program.outputs(), rows)))
        : Optional.empty();
  }

  /** Passes over programs that run too long, and most of those that derive next to nothing. */
  private static Example firstGood(
      SeededRandom random, ExampleSize size, Supplier<ProgramWriter> writers) {
    while (true) {
      ProgramWriter writer = writers.get();
      try {
        Example example = of(writer.text(), writer.inputs(), size);
        if (example.rows() <= size.mostRows && (example.isLively() || random.chance(0.1))) {
          return example;
        }
      } catch (Undecided _) {
        // Endless or slow: draw another.
      } catch (ProgramError error) {
        throw new AssertionError(error.getMessage() + "\n" + writer.text(), error);
      }
    }
  }

  public static Example of(String text, Map<String, List<List<Value>>> inputs, ExampleSize size) {
    Program program = Compiler.compile(FILE, text);
    return new Example(
        text,
        program,
        inputs,
        ReferenceEvaluator.evaluate(program, inputs, new StepBudget(size.steps)));
  }

  /** How many rows the answer has. */
  public int rows() {
    return expected instanceof Outcome.Fixpoint(var relations)
        ? relations.values().stream().mapToInt(Set::size).sum()
        : 0;
  }

  private boolean isLively() {
    return !(expected instanceof Outcome.Fixpoint(var relations))
        || relations.values().stream().filter(Set::isEmpty).count() * 3 <= relations.size();
  }

  /** The program and then its input, for reading. */
  @Override
  public String toString() {
    return inputs.entrySet().stream()
        .map(input -> "// " + input.getKey() + ": " + input.getValue())
        .collect(Collectors.joining("\n", text, "\n"));
  }
}
