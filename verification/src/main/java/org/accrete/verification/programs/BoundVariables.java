package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.DeclaredRelation.Mark;

/** The variables that a rule has bound so far. */
final class BoundVariables {
  /**
   * @param drift {@code MIN} or {@code MAX} if the value may yet improve that way, else {@code
   *     NONE}
   */
  record Variable(String name, Type type, Mark drift) {}

  private final List<Variable> variables = new ArrayList<>();
  private int named;

  String declare(Type type, Mark drift) {
    Variable variable = new Variable("v" + named++, type, drift);
    variables.add(variable);
    return variable.name();
  }

  /** The variables that may be used freely. */
  List<String> steady(Type type) {
    return matching(type, Mark.NONE);
  }

  List<String> matching(Type type, Mark drift) {
    return variables.stream()
        .filter(variable -> variable.type() == type && variable.drift() == drift)
        .map(Variable::name)
        .toList();
  }

  List<Variable> all() {
    return List.copyOf(variables);
  }

  /** Makes only these visible, on entering or leaving an aggregate. Names are never used again. */
  void restore(List<Variable> visible) {
    variables.clear();
    variables.addAll(visible);
  }
}
