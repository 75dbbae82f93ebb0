package org.accrete.compiler.expand;

import java.util.List;
import org.accrete.compiler.syntax.Statement;

/** Runs the expansions in order. Each stops at its first error. */
public final class Expander {
  private Expander() {}

  /** The statements with each relation declared at the top level, under its full name. */
  public static List<Statement> flatten(List<Statement> statements) {
    return SharedDeclarations.merge(ComponentExpansion.expand(statements));
  }

  /** As {@link #flatten}, with constants for parameters and all arguments by position. */
  public static List<Statement> expand(List<Statement> statements) {
    return NamedColumns.resolve(ParameterSubstitution.substitute(flatten(statements)));
  }
}
