package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/** The declared relations, with their columns' types and their inputs and outputs. */
final class Declarations {
  private final TypeDeclarations types;
  private final Map<String, Statement.Declaration> written = new LinkedHashMap<>();
  private final Map<String, List<Statement.IoStatement>> ioStatements = new HashMap<>();
  private final Map<String, Relation> relations = new LinkedHashMap<>();

  Declarations(List<Statement> statements, ErrorCollector errors) {
    types = new TypeDeclarations(statements, errors);
    for (Statement statement : statements) {
      if (statement instanceof Statement.Declaration declaration) {
        errors.collect(() -> declare(declaration));
      }
    }
    for (Statement statement : statements) {
      if (statement instanceof Statement.IoStatement io) {
        errors.collect(() -> ioStatementsOf(declaration(io.relation()).name()).add(io));
      }
    }
    written.forEach((name, each) -> errors.collect(() -> relations.put(name, resolve(each))));
    errors.stopIfAny();
  }

  List<Relation> relations() {
    return List.copyOf(relations.values());
  }

  Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name));
  }

  /** The relation that an atom names, if it exists and has that many columns. */
  Relation relation(Formula.Atom atom) {
    Relation relation = relation(declaration(atom.relation()).name().text());
    checkArity(relation, atom);
    return relation;
  }

  DeclaredType declaredType(Token type) {
    return types.named(type);
  }

  DeclaredType declaredType(Formula.Atom atom, int column) {
    return declaredType(declaration(atom.relation()).columns().get(column).type());
  }

  static void checkArity(Relation relation, Formula.Atom atom) {
    if (atom.arguments().size() != relation.arity()) {
      String columns =
          relation.columns().stream().map(Relation.Column::name).collect(Collectors.joining(", "));
      throw atom.span()
          .error(
              "wrong number of arguments: `%s` has arity %d, not %d"
                  .formatted(relation.name(), relation.arity(), atom.arguments().size()),
              "give one for each column of `" + relation.name() + "(" + columns + ")`");
    }
  }

  private Statement.Declaration declaration(Token name) {
    Statement.Declaration declaration = written.get(name.text());
    if (declaration == null) {
      throw NameSuggestions.unknown("relation", name, written.keySet(), ".decl");
    }
    return declaration;
  }

  private void declare(Statement.Declaration declaration) {
    Token name = declaration.name();
    Statement.Declaration earlier = written.putIfAbsent(name.text(), declaration);
    if (earlier != null) {
      throw name.span()
          .error(
              "relation " + name.span().quoted() + " is declared twice",
              "rename this one, or the one on line " + earlier.name().span().position().line());
    }
  }

  private List<Statement.IoStatement> ioStatementsOf(Token name) {
    return ioStatements.computeIfAbsent(name.text(), _ -> new ArrayList<>());
  }

  private Relation resolve(Statement.Declaration declaration) {
    List<Relation.Column> columns = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Mark mark = Mark.NONE;
    for (Statement.Column column : declaration.columns()) {
      SourceSpan name = column.name().span();
      if (!names.add(name.text())) {
        throw name.error("two columns are called " + name.quoted(), "rename one of them");
      }
      mark = column.mark();
      if (mark != Mark.NONE && names.size() < declaration.columns().size()) {
        throw column
            .span()
            .error(
                "only the last column can be merged",
                "move it to the end: the columns before it are the key");
      }
      columns.add(new Relation.Column(name.text(), declaredType(column.type()).primitive()));
    }
    List<Statement.IoStatement> own = ioStatementsOf(declaration.name());
    return new Relation(
        declaration.name().text(),
        List.copyOf(columns),
        mark,
        IoDirectiveChecker.of(own, Statement.Direction.INPUT, ".facts"),
        IoDirectiveChecker.of(own, Statement.Direction.OUTPUT, ".csv"),
        own.stream().anyMatch(each -> each.direction() == Statement.Direction.PRINTSIZE));
  }
}
