package org.accrete.compiler.check;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term.Variable;

/**
 * A rule of an ordered recursion.
 *
 * <p>If the rule passes a key on from an atom of the recursion, its finished part reads that
 * relation's {@linkplain KeyOrder#possibleKeys possible keys}.
 *
 * @param head has a variable of its own in each key column
 * @param independent so many of the finished literals come first and need no possible keys. Every
 *     finished aggregate is among them
 * @param found the variables that have finitely many values, whatever the recursion derives
 */
public record SplitRule(
    Rule rule,
    Literal.Atom head,
    List<Variable> key,
    SplitBody body,
    int independent,
    Set<Variable> found) {

  /** The rule for only those keys that pass these conditions, which bind no other variable. */
  public SplitRule guardedBy(List<Literal> guards) {
    List<Literal> finished = Stream.concat(body.finished().stream(), guards.stream()).toList();
    return new SplitRule(
        rule,
        head,
        key,
        new SplitBody(finished, body.known(), body.following(), body.waiting()),
        independent,
        found);
  }
}
