package org.accrete.compiler.expand;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.IoDirective;

/** Gives some relations and types other names, wherever a statement mentions them. */
final class StatementRenamer extends ClauseRewriter {
  private final Map<String, String> relations;

  /** A component's type parameter may also stand for a component. */
  private final Map<String, String> types;

  StatementRenamer(Map<String, String> relations, Map<String, String> types) {
    this.relations = relations;
    this.types = types;
  }

  Statement apply(Statement statement) {
    return switch (statement) {
      case Statement.Subtype(Token name, Token parent) ->
          new Statement.Subtype(type(name), type(parent));
      case Statement.Union(Token name, List<Token> members) ->
          new Statement.Union(type(name), types(members));
      case Statement.Declaration each ->
          new Statement.Declaration(
              relation(each.name()),
              each.columns().stream().map(this::column).toList(),
              each.overridable());
      case Statement.IoStatement io ->
          new Statement.IoStatement(
              io.direction(),
              relation(io.relation()),
              io.options().stream().map(this::option).toList());
      case Statement.Only only -> new Statement.Only(relation(only.relation()));
      case Statement.Instance instance ->
          new Statement.Instance(instance.name(), apply(instance.type()));
      case Statement.Component nested -> component(nested);
      default -> rewrite(statement);
    };
  }

  Statement.ComponentType apply(Statement.ComponentType use) {
    return new Statement.ComponentType(type(use.name()), types(use.arguments()));
  }

  @Override
  protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
    return new Formula.Atom(
        relation(atom.relation()), atom.arguments(), atom.columnNames(), atom.span());
  }

  @Override
  protected Token type(Token name) {
    return name.renamed(types.getOrDefault(name.text(), name.text()));
  }

  /** A nested component's own type parameters hide the enclosing one's. */
  private Statement component(Statement.Component nested) {
    Map<String, String> visible = new HashMap<>(types);
    nested.type().arguments().forEach(parameter -> visible.remove(parameter.text()));
    StatementRenamer inside = new StatementRenamer(relations, visible);
    return new Statement.Component(
        nested.type(),
        nested.bases().stream().map(inside::apply).toList(),
        nested.overrides(),
        nested.body().stream().map(inside::apply).toList());
  }

  private Statement.IoOption option(Statement.IoOption option) {
    return option.key().text().equals(IoDirective.SNAPSHOTS_OF)
        ? new Statement.IoOption(option.key(), relation(option.value()))
        : option;
  }

  private Token relation(Token name) {
    return name.renamed(relations.getOrDefault(name.text(), name.text()));
  }

  private List<Token> types(List<Token> names) {
    return names.stream().map(this::type).toList();
  }

  private Statement.Column column(Statement.Column column) {
    return new Statement.Column(column.mark(), column.name(), type(column.type()), column.span());
  }
}
