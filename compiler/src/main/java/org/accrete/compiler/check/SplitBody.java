package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term.Variable;

/**
 * A body of an ordered recursion, in two parts: what finished relations decide, and what must wait
 * for the recursion. The first part binds the key of every atom of the recursion, so it tells which
 * keys read which before any is derived.
 *
 * <p>An atom of the recursion has only variables. A negation of one has become a count that must be
 * 0, and no aggregate here has a {@linkplain Literal.Aggregate#repeated repeated body} of its own.
 *
 * @param known the variables that {@code finished} binds, and the enclosing bodies' that it is
 *     given
 * @param following those of them that are reached from the head's key
 */
public record SplitBody(
    List<Literal> finished, Set<Variable> known, Set<Variable> following, List<Waiting> waiting) {

  /** A literal that waits, with its own body if it is an aggregate. */
  public record Waiting(Literal literal, Optional<SplitBody> inside) {}

  /**
   * An atom of the recursion.
   *
   * @param path the bodies that it lies in, from the rule's down
   */
  public record Read(Literal.Atom atom, List<SplitBody> path) {
    /** Whether it is aggregated or negated, so that its key must be finished first. */
    public boolean isStrict() {
      return path.size() > 1;
    }

    /** The literals whose solutions say which keys are read. */
    public List<Literal> links() {
      return path.stream().flatMap(body -> body.finished().stream()).toList();
    }
  }

  /** Its atoms of these relations, within aggregates too. */
  public List<Read> reads(Set<String> relations) {
    List<Read> reads = new ArrayList<>();
    for (Waiting each : waiting) {
      if (each.literal() instanceof Literal.Atom atom && relations.contains(atom.relation())) {
        reads.add(new Read(atom, List.of(this)));
      }
      for (Read inner : each.inside().map(body -> body.reads(relations)).orElse(List.of())) {
        reads.add(
            new Read(inner.atom(), Stream.concat(Stream.of(this), inner.path().stream()).toList()));
      }
    }
    return reads;
  }
}
