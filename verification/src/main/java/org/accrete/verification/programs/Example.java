package org.accrete.verification.programs;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.language.program.ProgramError;
import org.accrete.verification.reference.Budget;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Reference;
import org.accrete.verification.reference.Value;

/** A program, its input, and how the reference evaluator says that it ends. */
public record Example(
    String text, Program program, Map<String, List<List<Value>>> inputs, Outcome expected) {
  /** What errors call the program. */
  public static final String FILE = "program.dl";

  private static final long STEPS = 250_000;
  private static final int MOST_ROWS = 3_000;

  /**
   * Draws programs until one ends soon enough. Most of those that derive next to nothing are passed
   * over too.
   *
   * @param deep whether it must hold a long recursion
   */
  public static Example draw(Dice dice, Dialect dialect, boolean deep) {
    while (true) {
      ProgramWriter writer = new ProgramWriter(dice, dialect, deep);
      try {
        Example example = of(writer.text(), writer.inputs());
        if (example.rows() <= MOST_ROWS && (example.isLively() || dice.chance(0.1))) {
          return example;
        }
      } catch (Budget.Spent _) {
        // Endless or slow: draw another.
      } catch (ProgramError error) {
        throw new AssertionError(error.getMessage() + "\n" + writer.text(), error);
      }
    }
  }

  public static Example of(String text, Map<String, List<List<Value>>> inputs) {
    Program program = Compiler.compile(FILE, text);
    return new Example(
        text, program, inputs, Reference.evaluate(program, inputs, new Budget(STEPS)));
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
