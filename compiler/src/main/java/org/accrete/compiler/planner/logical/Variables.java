package org.accrete.compiler.planner.logical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;

/** Numbers the variables of the clauses made from one rule, and remembers what to call them. */
public final class Variables {
  private final List<String> names = new ArrayList<>();
  private final Map<String, Register> written = new HashMap<>();

  public Register of(Term.Variable variable) {
    return written.computeIfAbsent(variable.name(), name -> named(name, variable.type()));
  }

  public Register named(String name, Type type) {
    names.add(name.contains("#") ? "_" + (names.size() + 1) : name);
    return new Register(names.size() - 1, type);
  }

  /** A new variable with the name that another clause's has, unless that was made up. */
  Register like(String name, Type type) {
    return name.matches("_\\d+") ? fresh(type) : named(name, type);
  }

  public Register fresh(Type type) {
    return named("#", type);
  }

  public List<Register> fresh(List<Type> types) {
    return types.stream().map(this::fresh).toList();
  }

  public String name(Register variable) {
    return names.get(variable.index());
  }
}
