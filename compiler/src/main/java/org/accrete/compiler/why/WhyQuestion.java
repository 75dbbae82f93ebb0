package org.accrete.compiler.why;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;

/**
 * Asks why a fact holds in a program, or does not, by a short series of ordinary queries. Each is a
 * function of the outputs before it, so a question that is asked again repeats the same queries.
 *
 * <p>A {@link ProofQuery} is run for one {@link ProofSearch} after another, until it finds a
 * derivation. If the fact does not hold, an {@link ObstacleQuery} follows the first.
 */
public final class WhyQuestion {
  /** Runs programs on the inputs of the query that is being explained. */
  public interface Evaluator {
    /**
     * The outputs by name, or nothing if they are too large to read.
     *
     * @param given the original relations that the program declares, and that take their facts
     * @param goal one more fact for it
     * @throws Failure if the evaluation fails
     */
    Optional<Function<String, List<List<Term.Value>>>> evaluate(
        String program, Set<String> given, String goal);

    /** Takes so much more heap for reading the last outputs, or says false if that is too much. */
    boolean reserve(long bytes);
  }

  /** No explanation can be found, for the reason in the message. */
  public static final class Failure extends RuntimeException {
    public Failure(String message) {
      super(message);
    }
  }

  private static final String TOO_LARGE =
      "its derivation is too large to show; ask about one of the facts that it rests on";
  private static final String TOO_DEEP =
      "it holds, but rests on values that changed for over " + ProofSearch.MOST_ROUNDS + " rounds";

  private final Program program;
  private final Relation relation;
  private final Literal.Atom fact;
  private final UnkeptColumns unkept;

  /**
   * Reads the fact, which may be of any relation that the program's answer depends on.
   *
   * @param given the facts that came with the query
   * @throws ProgramError if the text is not a fact of the program
   * @throws IllegalArgumentException if the answer does not depend on its relation, or on all of it
   */
  public WhyQuestion(Program program, List<String> given, String text) {
    Fact parsed = Compiler.fact(asBodiesReadIt(program), text.strip().replaceFirst("\\.$", ""));
    this.program = program;
    relation = program.relation(parsed.relation());
    fact = new Literal.Atom(relation.name(), List.copyOf(parsed.values()));
    if (!program.neededRelations().contains(relation.name())) {
      throw new IllegalArgumentException(
          "the query did not compute %s, since no output depends on it".formatted(relation.name()));
    }
    unkept = UnkeptColumns.of(program, given);
    if (unkept.relations().contains(relation.name())) {
      throw new IllegalArgumentException(
          "the query did not keep the %s of %s, since no rule reads it; ask about a derived row, or load the input into a data set"
              .formatted(relation.columns().getLast().name(), relation.name()));
    }
  }

  public Explanation answer(Evaluator evaluator) {
    ProofSearch search = ProofSearch.FIRST;
    while (true) {
      ProofQuery query = new ProofQuery(program, relation, search);
      try {
        Findings findings = run(query.program(), evaluator);
        if (findings.all(query.present()).isEmpty()) {
          return obstacles(evaluator);
        }
        Optional<List<Explanation.Step>> steps = new ProofReader(query, findings).stepsTo(fact);
        if (steps.isPresent()) {
          return new Explanation(findings.text(fact), steps.get(), List.of(), Optional.empty());
        }
        search = search.wider().orElseThrow(() -> new Failure(TOO_DEEP));
      } catch (Findings.TooLarge _) {
        search = search.briefer().orElseThrow(() -> new Failure(TOO_LARGE));
      }
    }
  }

  private Explanation obstacles(Evaluator evaluator) {
    try {
      return obstacles(new ObstacleQuery(program, relation, true), evaluator);
    } catch (Failure _) {
      return obstacles(new ObstacleQuery(program, relation, false), evaluator);
    }
  }

  private Explanation obstacles(ObstacleQuery query, Evaluator evaluator) {
    try {
      return query.read(fact, run(query.program(), evaluator));
    } catch (Findings.TooLarge _) {
      throw new Failure("the fact does not hold, for reasons too long to show");
    }
  }

  private Findings run(RewrittenProgram rewritten, Evaluator evaluator) {
    return evaluator
        .evaluate(rewritten.text(), rewritten.given(), rewritten.goalOf(fact))
        .map(outputs -> new Findings(rewritten, unkept, outputs, evaluator::reserve))
        .orElseThrow(Findings.TooLarge::new);
  }

  /** Only the declarations, in which a {@code count} column is a number. */
  private static Program asBodiesReadIt(Program program) {
    List<Relation> relations = program.relations().stream().map(WhyQuestion::asRead).toList();
    return new Program(relations, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
  }

  private static Relation asRead(Relation relation) {
    List<Type> types = relation.readTypes();
    List<Relation.Column> columns =
        IntStream.range(0, types.size())
            .mapToObj(at -> new Relation.Column(relation.columns().get(at).name(), types.get(at)))
            .toList();
    return new Relation(
        relation.name(),
        columns,
        Relation.Mark.NONE,
        List.of(),
        List.of(),
        false,
        Optional.empty());
  }
}
