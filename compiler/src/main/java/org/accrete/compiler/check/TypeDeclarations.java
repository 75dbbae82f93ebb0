package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.columns.Type;
import org.accrete.core.query.Cancellation;

/** The declared types. They may be declared in any order, but not in terms of themselves. */
final class TypeDeclarations {

  private final Map<String, Supplier<DeclaredType>> definitions = new LinkedHashMap<>();
  private final Map<String, DeclaredType> resolved = new HashMap<>();
  private final Set<String> resolving = new HashSet<>();
  private long unionMembers;

  TypeDeclarations(List<Statement> statements, ErrorCollector errors) {
    for (Type primitive : Type.values()) {
      definitions.put(DeclaredType.of(primitive).name(), () -> DeclaredType.of(primitive));
    }
    List<Token> names = new ArrayList<>();
    for (Statement statement : statements) {
      if (statement instanceof Statement.Subtype(Token name, Token parent)) {
        errors.collect(() -> names.add(define(name, () -> subtype(name, parent))));
      } else if (statement instanceof Statement.Union(Token name, List<Token> members)) {
        errors.collect(() -> names.add(define(name, () -> union(name, members))));
      }
    }
    names.forEach(name -> errors.collect(() -> named(name)));
    errors.stopIfAny();
  }

  DeclaredType named(Token name) {
    DeclaredType known = resolved.get(name.text());
    if (known != null) {
      return known;
    }
    Supplier<DeclaredType> definition = definitions.get(name.text());
    if (definition == null) {
      throw NameSuggestions.unknown("type", name, definitions.keySet(), ".type");
    }
    if (resolving.size() > ProgramLimits.MAX_DEPTH || !resolving.add(name.text())) {
      throw name.span()
          .error(
              "type " + name.span().quoted() + " is defined in terms of itself, or too deeply",
              "base it on number, unsigned, float or symbol");
    }
    try {
      DeclaredType type = definition.get();
      resolved.put(name.text(), type);
      return type;
    } finally {
      resolving.remove(name.text());
    }
  }

  private Token define(Token name, Supplier<DeclaredType> definition) {
    if (definitions.putIfAbsent(name.text(), definition) != null) {
      throw name.span()
          .error("type " + name.span().quoted() + " already exists", "rename or remove this one");
    }
    return name;
  }

  private DeclaredType subtype(Token name, Token parentName) {
    DeclaredType parent = named(parentName);
    if (parent.members().size() > 1
        || parent.members().getFirst().size() > ProgramLimits.MAX_DEPTH) {
      throw parentName
          .span()
          .error(
              parentName.span().quoted() + " is a union or too deep, so it cannot have subtypes",
              "base the subtype on " + DeclaredType.of(parent.primitive()).name());
    }
    List<String> path = new ArrayList<>(parent.members().getFirst());
    path.add(name.text());
    return new DeclaredType(name.text(), parent.primitive(), List.of(path));
  }

  private DeclaredType union(Token name, List<Token> memberNames) {
    DeclaredType first = named(memberNames.getFirst());
    Set<List<String>> members = new LinkedHashSet<>();
    for (Token memberName : memberNames) {
      Cancellation.check();
      DeclaredType member = named(memberName);
      if (member.primitive() != first.primitive()) {
        throw memberName
            .span()
            .error(
                "type mismatch: a union cannot mix %s with %s"
                    .formatted(
                        DeclaredType.of(first.primitive()).name(),
                        DeclaredType.of(member.primitive()).name()),
                "base all its members on one primitive type");
      }
      members.addAll(member.members());
      unionMembers += member.members().size();
      if (unionMembers > ProgramLimits.MAX_PARTS) {
        throw memberName
            .span()
            .error(
                "the program's unions have more than "
                    + ProgramLimits.MAX_PARTS
                    + " members in all",
                "use fewer or smaller unions");
      }
    }
    return new DeclaredType(name.text(), first.primitive(), List.copyOf(members));
  }
}
