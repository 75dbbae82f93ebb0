package org.accrete.language.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.accrete.base.columns.Type;
import org.accrete.language.syntax.Statement;
import org.accrete.language.syntax.Token;

/** The declared types. They may be declared in any order, but not in terms of themselves. */
final class Domains {
  private static final int MAX_DEPTH = 100;

  private final Map<String, Supplier<Domain>> definitions = new LinkedHashMap<>();
  private final Map<String, Domain> resolved = new HashMap<>();
  private final Set<String> resolving = new HashSet<>();

  Domains(List<Statement> statements, Errors errors) {
    for (Type primitive : Type.values()) {
      definitions.put(Domain.of(primitive).name(), () -> Domain.of(primitive));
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

  Domain named(Token name) {
    Domain known = resolved.get(name.text());
    if (known != null) {
      return known;
    }
    Supplier<Domain> definition = definitions.get(name.text());
    if (definition == null) {
      throw Spelling.unknown("type", name, definitions.keySet(), ".type");
    }
    if (resolving.size() > MAX_DEPTH || !resolving.add(name.text())) {
      throw name.span()
          .error(
              "type " + name.span().quoted() + " is defined in terms of itself, or too deeply",
              "base it on number, unsigned, float or symbol");
    }
    try {
      Domain domain = definition.get();
      resolved.put(name.text(), domain);
      return domain;
    } finally {
      resolving.remove(name.text());
    }
  }

  private Token define(Token name, Supplier<Domain> definition) {
    if (definitions.putIfAbsent(name.text(), definition) != null) {
      throw name.span()
          .error("type " + name.span().quoted() + " already exists", "rename or remove this one");
    }
    return name;
  }

  private Domain subtype(Token name, Token parentName) {
    Domain parent = named(parentName);
    if (parent.members().size() > 1 || parent.members().getFirst().size() > MAX_DEPTH) {
      throw parentName
          .span()
          .error(
              parentName.span().quoted() + " is a union or too deep, so it cannot have subtypes",
              "base the subtype on " + Domain.of(parent.primitive()).name());
    }
    List<String> path = new ArrayList<>(parent.members().getFirst());
    path.add(name.text());
    return new Domain(name.text(), parent.primitive(), List.of(path));
  }

  private Domain union(Token name, List<Token> memberNames) {
    Domain first = named(memberNames.getFirst());
    Set<List<String>> members = new LinkedHashSet<>();
    for (Token memberName : memberNames) {
      Domain member = named(memberName);
      if (member.primitive() != first.primitive()) {
        throw memberName
            .span()
            .error(
                "type mismatch: a union cannot mix %s with %s"
                    .formatted(
                        Domain.of(first.primitive()).name(), Domain.of(member.primitive()).name()),
                "base all its members on one primitive type");
      }
      members.addAll(member.members());
    }
    return new Domain(name.text(), first.primitive(), List.copyOf(members));
  }
}
