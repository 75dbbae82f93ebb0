package org.accrete.compiler.check;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.core.columns.Type;

/** A type that is being inferred: the types it may still be. Variables found equal are unified. */
final class TypeVariable {
  static final Set<Type> ANY = Collections.unmodifiableSet(EnumSet.allOf(Type.class));
  static final Set<Type> NUMERIC = Set.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT);
  static final Set<Type> INTEGRAL = Set.of(Type.NUMBER, Type.UNSIGNED);
  static final Set<Type> SIGNED = Set.of(Type.NUMBER, Type.FLOAT);

  private final EnumSet<Type> candidates;
  private TypeVariable representative = this;
  private Type preferred = Type.NUMBER;

  TypeVariable(Set<Type> candidates) {
    this.candidates = EnumSet.copyOf(candidates);
  }

  TypeVariable(Type type) {
    this(Set.of(type));
  }

  /** Makes the two the same type, or returns false and changes nothing if they cannot be. */
  boolean unify(TypeVariable other) {
    TypeVariable mine = root();
    TypeVariable theirs = other.root();
    if (Collections.disjoint(mine.candidates, theirs.candidates)) {
      return false;
    }
    mine.candidates.retainAll(theirs.candidates);
    if (theirs.preferred != Type.NUMBER) {
      mine.preferred = theirs.preferred;
    }
    theirs.representative = mine;
    return true;
  }

  /**
   * Chooses the type to take if several would do. Otherwise that is a number, as in {@code 1 < 2}.
   */
  void prefer(Type type) {
    root().preferred = type;
  }

  Type resolve() {
    TypeVariable root = root();
    return root.candidates.contains(root.preferred)
        ? root.preferred
        : root.candidates.iterator().next();
  }

  /** For instance "a number or a float". */
  String describe() {
    return root().candidates.equals(NUMERIC)
        ? "numeric"
        : root().candidates.stream()
            .map(TypeVariable::describe)
            .collect(Collectors.joining(" or "));
  }

  static String describe(Type type) {
    return (type == Type.UNSIGNED ? "an " : "a ") + DeclaredType.of(type).name();
  }

  private TypeVariable root() {
    TypeVariable root = this;
    while (root.representative != root) {
      root = root.representative;
    }
    representative = root;
    return root;
  }
}
