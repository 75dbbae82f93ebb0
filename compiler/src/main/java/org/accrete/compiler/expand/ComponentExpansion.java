package org.accrete.compiler.expand;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Statement.Component;
import org.accrete.compiler.syntax.Statement.ComponentType;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.query.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each {@code .init} by a copy of its component's statements and those of the bases, as
 * Soufflé does. The relations and types that the copy declares get the instance's name as a prefix.
 * Any other name is left for an enclosing instance, or the top level, to declare.
 */
final class ComponentExpansion {

  private static final int CHARACTERS_PER_STATEMENT = 40;

  /** A component, with the scope in which it was written. */
  private record Visible(Component component, Scope scope) {}

  /** The components that some statements declare or inherit. */
  private record Scope(Map<String, Visible> components, @Nullable Scope enclosing) {
    Visible find(Token name) {
      Set<String> known = new TreeSet<>();
      for (Scope scope = this; scope != null; scope = scope.enclosing) {
        Visible found = scope.components.get(name.text());
        if (found != null) {
          return found;
        }
        known.addAll(scope.components.keySet());
      }
      throw NameSuggestions.unknown("component", name, known, ".comp");
    }
  }

  /** What an instance of a component holds, before its names get their prefix. */
  private record Content(List<Statement> statements, Map<String, Visible> components) {}

  private final Set<Statement> ofInstances = Collections.newSetFromMap(new IdentityHashMap<>());
  private long copiedCharacters;

  private ComponentExpansion() {}

  static List<Statement> expand(List<Statement> program) {
    return new ComponentExpansion().expand(program, new Scope(new HashMap<>(), null), 0);
  }

  private List<Statement> expand(List<Statement> statements, Scope scope, int depth) {
    Set<String> components = new HashSet<>();
    for (Statement statement : statements) {
      if (statement instanceof Component component) {
        requireNew("component", component.type().name(), components);
        scope.components().put(component.type().name().text(), new Visible(component, scope));
      }
    }
    Set<String> instances = new HashSet<>();
    List<Statement> expanded = new ArrayList<>();
    for (Statement statement : statements) {
      if (statement instanceof Statement.Instance(Token name, ComponentType type)) {
        requireNew("instance", name, instances);
        List<Statement> instance = prefixed(name, content(type, scope, depth + 1).statements());
        ofInstances.addAll(instance);
        expanded.addAll(instance);
      } else if (!(statement instanceof Component)) {
        expanded.add(statement);
      }
    }
    return expanded;
  }

  private Content content(ComponentType use, Scope user, int depth) {
    if (depth > ProgramLimits.MAX_DEPTH) {
      throw use.name()
          .span()
          .error(
              "component `"
                  + use.name().text()
                  + "` contains or inherits itself, or is nested too deeply",
              "remove one `.init` or base from the cycle");
    }
    Visible visible = user.find(use.name());
    Component component = visible.component();
    StatementRenamer binding = new StatementRenamer(Map.of(), typeArguments(component.type(), use));
    Scope scope = new Scope(new HashMap<>(), visible.scope());
    List<Statement> statements = new ArrayList<>();
    for (ComponentType base : component.bases()) {
      Content inherited = content(binding.apply(base), visible.scope(), depth + 1);
      statements.addAll(inherited.statements());
      scope.components().putAll(inherited.components());
    }
    component.overrides().forEach(relation -> override(relation, statements));
    charge(use.name(), component.body());
    statements.addAll(expand(component.body().stream().map(binding::apply).toList(), scope, depth));
    return new Content(statements, scope.components());
  }

  private static Map<String, String> typeArguments(ComponentType declared, ComponentType use) {
    int wanted = declared.arguments().size();
    if (use.arguments().size() != wanted) {
      throw use.name()
          .span()
          .error(
              "wrong number of type arguments: `%s` takes %d, not %d"
                  .formatted(declared.name().text(), wanted, use.arguments().size()),
              "give one for each parameter at " + declared.name().span().position());
    }
    Map<String, String> arguments = new HashMap<>();
    for (int index = 0; index < wanted; index++) {
      arguments.put(declared.arguments().get(index).text(), use.arguments().get(index).text());
    }
    return arguments;
  }

  /** Takes out the bases' rules and facts of a relation, but not those of their instances. */
  private void override(Token relation, List<Statement> inherited) {
    Cancellation.check();
    if (inherited.stream()
        .noneMatch(each ->
            each instanceof Statement.Declaration declared
                && declared.overridable()
                && declared.name().is(relation.text()))) {
      throw relation
          .span()
          .error(
              "no base component declares `" + relation.text() + "` overridable",
              "write `overridable` after its declaration there");
    }
    inherited.replaceAll(each ->
        each instanceof Statement.Clause clause && !ofInstances.contains(clause)
            ? withoutHead(clause, relation)
            : each);
    inherited.removeIf(each -> each instanceof Statement.Clause clause && clause.heads().isEmpty());
  }

  private static Statement withoutHead(Statement.Clause clause, Token relation) {
    List<Formula.Atom> heads =
        clause.heads().stream().filter(head -> !head.relation().is(relation.text())).toList();
    return new Statement.Clause(heads, clause.body(), clause.text(), clause.span());
  }

  private List<Statement> prefixed(Token instance, List<Statement> statements) {
    charge(instance, statements);
    Map<String, String> relations = new HashMap<>();
    Map<String, String> types = new HashMap<>();
    String prefix = instance.text() + ".";
    for (Statement statement : statements) {
      switch (statement) {
        case Statement.Declaration(Token name, _, _) ->
            relations.put(name.text(), prefix + name.text());
        case Statement.Subtype(Token name, _) -> types.put(name.text(), prefix + name.text());
        case Statement.Union(Token name, _) -> types.put(name.text(), prefix + name.text());
        default -> {}
      }
    }
    copiedCharacters += (long) prefix.length() * statements.size();
    return statements.stream().map(new StatementRenamer(relations, types)::apply).toList();
  }

  private void charge(Token place, List<Statement> copied) {
    Cancellation.check();
    copiedCharacters += CHARACTERS_PER_STATEMENT;
    for (Statement statement : copied) {
      copiedCharacters +=
          switch (statement) {
            case Statement.Clause clause -> clause.text().length();
            case Statement.Query query -> query.clause().text().length();
            case Statement.Assertion assertion -> assertion.clause().text().length();
            case Statement.Declaration declared ->
                CHARACTERS_PER_STATEMENT
                    + declared.name().text().length()
                    + declared.columns().size();
            default -> CHARACTERS_PER_STATEMENT;
          };
    }
    if (copiedCharacters > ProgramLimits.MAX_EXPANDED_CHARACTERS) {
      throw place
          .span()
          .error("the components expand to more than 8 MiB of text", "instantiate fewer of them");
    }
  }

  private static void requireNew(String noun, Token name, Set<String> seen) {
    if (!seen.add(name.text())) {
      throw name.span()
          .error(noun + " `" + name.text() + "` is declared twice", "rename one of them");
    }
  }
}
