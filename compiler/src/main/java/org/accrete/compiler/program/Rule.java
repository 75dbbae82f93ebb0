package org.accrete.compiler.program;

import java.util.List;

/**
 * One head and one conjunction. A rule written with several heads or with {@code ;} becomes several
 * of these, with the same position and text.
 *
 * <p>Some order of the body binds every variable before it is needed, though perhaps not the order
 * written. The body may be empty, or have no atom. Within a rule, aggregates included, a name
 * always means the same variable.
 *
 * @param text as written, on one line
 */
public record Rule(
    int number, SourcePosition position, String text, Literal.Atom head, List<Literal> body) {
  /** Whether it was written {@code ?- body.} */
  public boolean isQuestion() {
    return text.startsWith("?-") || text.startsWith("? -");
  }
}
