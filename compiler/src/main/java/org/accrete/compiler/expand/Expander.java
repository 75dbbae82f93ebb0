package org.accrete.compiler.expand;

import java.util.List;
import org.accrete.compiler.syntax.Statement;

/** Runs the expansions in order. Each stops at its first error. */
public final class Expander {
  private Expander() {}

  /** The statements with a copy of its component in place of each instance. */
  public static List<Statement> instantiate(List<Statement> statements) {
    return ComponentExpansion.expand(statements);
  }

  /** The statements with each relation declared at the top level, under its full name. */
  public static List<Statement> flatten(List<Statement> statements) {
    return SharedDeclarations.merge(instantiate(statements));
  }

  /** As {@link #flatten}, with constants for parameters and all arguments in the declared order. */
  public static List<Statement> expand(List<Statement> statements) {
    return NamedColumns.resolve(ParameterSubstitution.substitute(flatten(statements)));
  }
}
