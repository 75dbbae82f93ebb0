package org.accrete.compiler.check;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.query.Cancellation;

/**
 * What a type's name stands for. Subtypes form a tree under each primitive type, in which siblings
 * have no value in common, and a union is several nodes of one tree.
 *
 * @param members each node as its path from the root, such as {@code [number, Id, HaloId]}
 */
record DeclaredType(String name, Type primitive, List<List<String>> members) {
  static DeclaredType of(Type primitive) {
    String name = primitive.name().toLowerCase(Locale.ROOT);
    return new DeclaredType(name, primitive, List.of(List.of(name)));
  }

  boolean isWithin(DeclaredType other) {
    return members.stream().allMatch(other.holds());
  }

  /** The values that are in both, which may be none. */
  DeclaredType intersect(DeclaredType other) {
    if (isWithin(other) || other.isWithin(this)) {
      return isWithin(other) ? this : other;
    }
    List<List<String>> common =
        Stream.concat(
                members.stream().filter(other.holds()), other.members.stream().filter(holds()))
            .distinct()
            .toList();
    String names = common.stream().map(List::getLast).collect(Collectors.joining(" | "));
    return new DeclaredType(names, primitive, common);
  }

  /** Tests whether a node lies at or below one of the members. */
  private Predicate<List<String>> holds() {
    Cancellation.check();
    Set<String> names = members.stream().map(List::getLast).collect(Collectors.toSet());
    return path -> path.stream().anyMatch(names::contains);
  }
}
