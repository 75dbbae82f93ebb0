package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;

/**
 * An atom or a negation that reads a relation of a {@link StepOrder}.
 *
 * @param offsets those that hold where it stands
 * @param isStrict whether it is a negation, or within an aggregate
 */
public record StepRead(Literal literal, StepOffsets offsets, boolean isStrict) {

  /** Those of a body, and of its aggregates, that read these relations. */
  public static List<StepRead> in(
      List<Literal> body, StepOffsets offsets, Predicate<String> relations) {
    List<StepRead> reads = new ArrayList<>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Aggregate aggregate) {
        in(aggregate.body(), offsets.inside(aggregate), relations)
            .forEach(read -> reads.add(new StepRead(read.literal, read.offsets, true)));
      } else if (literal.relations().anyMatch(relations)) {
        reads.add(new StepRead(literal, offsets, literal instanceof Literal.Negation));
      }
    }
    return reads;
  }

  public String relation() {
    return literal.relations().findFirst().orElseThrow();
  }

  /** Empty for a {@code _} in a negation. */
  public Optional<Term> argument(int column) {
    int at = literal instanceof Literal.Negation no ? no.columns().indexOf(column) : column;
    return at < 0 ? Optional.empty() : Optional.of(literal.terms().get(at));
  }

  /** How many steps back it reads, if this column is the counter and it reads only one step. */
  public Optional<Long> lag(int column) {
    return argument(column).flatMap(offsets::of).map(offset -> -offset);
  }

  /** The same for the latest of the steps that it may read. */
  public Optional<Long> leastLag(int column) {
    return lag(column).or(() -> argument(column).flatMap(offsets::atMost).map(offset -> -offset));
  }
}
