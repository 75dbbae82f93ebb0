package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.program.Assertion;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.IoDirective;

/** The declared relations, with their columns' types and their inputs and outputs. */
final class Declarations {
  private final TypeDeclarations types;
  private final Map<String, Statement.Declaration> written = new LinkedHashMap<>();
  private final Map<String, List<Statement.IoStatement>> ioStatements = new HashMap<>();
  private final Map<String, Relation> relations = new LinkedHashMap<>();

  /** The relations that {@code .only} names. */
  private final Set<String> only = new HashSet<>();

  Declarations(List<Statement> statements, ErrorCollector errors) {
    checkSize(statements);
    types = new TypeDeclarations(statements, errors);
    for (Statement statement : statements) {
      if (statement instanceof Statement.Declaration declaration) {
        errors.collect(() -> declare(declaration));
      }
    }
    for (Statement statement : statements) {
      if (statement instanceof Statement.IoStatement io) {
        errors.collect(() -> ioStatementsOf(declaration(io.relation()).name()).add(io));
        io.options().stream()
            .filter(option -> option.key().text().equals(IoDirective.SNAPSHOTS_OF))
            .forEach(option -> errors.collect(() -> declaration(option.value())));
      } else if (statement instanceof Statement.Only(Token name)) {
        only.add(name.text());
      }
    }
    written.forEach((name, each) ->
        errors.collect(
            () -> relations.put(name, resolve(each, Optional.empty(), Optional.empty()))));
    errors.stopIfAny();
  }

  /** Declares the relation behind a query, which is an output, or behind an assertion. */
  void declareInferred(
      Statement.Declaration declaration,
      Optional<Assertion> assertion,
      Optional<Statement.Query> query) {
    Token name = declaration.name();
    declare(declaration);
    if (query.isPresent()) {
      List<String> columns =
          declaration.columns().stream().map(column -> column.name().text()).toList();
      ioStatementsOf(name)
          .add(
              new Statement.IoStatement(
                  Statement.Direction.OUTPUT, name, Orderings.optionsOf(query.get(), columns)));
    }
    relations.put(name.text(), resolve(declaration, assertion, query));
  }

  /** Where a relation's name stands in its declaration. */
  SourceSpan placeOf(String relation) {
    return Objects.requireNonNull(written.get(relation)).name().span();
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

  Statement.Declaration declaration(Token name) {
    Statement.Declaration declaration = written.get(name.text());
    if (declaration == null) {
      throw NameSuggestions.unknown("relation", name, written.keySet(), ".decl");
    }
    return declaration;
  }

  /** One {@code .decl} gives all its columns to each of its relations, so they multiply. */
  private static void checkSize(List<Statement> statements) {
    long columns = 0;
    long characters = 0;
    for (Statement statement : statements) {
      if (statement instanceof Statement.Declaration declaration) {
        columns += declaration.columns().size();
        characters +=
            declaration.columns().stream().mapToLong(each -> each.name().text().length()).sum();
        if (columns > ProgramLimits.MAX_COLUMNS
            || characters > ProgramLimits.MAX_COLUMN_CHARACTERS) {
          throw declaration
              .name()
              .span()
              .error(
                  "the program's relations have more than %d columns, or %d MiB of their names"
                      .formatted(
                          ProgramLimits.MAX_COLUMNS, ProgramLimits.MAX_COLUMN_CHARACTERS >> 20),
                  "declare fewer relations, or fewer columns with shorter names");
        }
      }
    }
  }

  private void declare(Statement.Declaration declaration) {
    Token name = declaration.name();
    Statement.Declaration earlier = written.putIfAbsent(name.text(), declaration);
    if (earlier != null) {
      throw name.span()
          .error(
              "relation `" + name.text() + "` is declared twice",
              "rename this one, or the one at " + earlier.name().span().position());
    }
  }

  private List<Statement.IoStatement> ioStatementsOf(Token name) {
    return ioStatements.computeIfAbsent(name.text(), _ -> new ArrayList<>());
  }

  private Relation resolve(
      Statement.Declaration declaration,
      Optional<Assertion> assertion,
      Optional<Statement.Query> query) {
    List<Relation.Column> columns = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Mark mark = Mark.NONE;
    for (Statement.Column column : declaration.columns()) {
      Token name = column.name();
      if (!names.add(name.text())) {
        throw name.span()
            .error("two columns are called " + name.span().quoted(), "rename one of them");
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
    List<Statement.IoStatement> own = new ArrayList<>(ioStatementsOf(declaration.name()));
    if (!only.isEmpty() && !only.contains(declaration.name().text())) {
      own.removeIf(each -> each.direction() != Statement.Direction.INPUT);
    } else if (!only.isEmpty()
        && own.stream().noneMatch(each -> each.direction() == Statement.Direction.OUTPUT)) {
      own.add(new Statement.IoStatement(Statement.Direction.OUTPUT, declaration.name(), List.of()));
    }
    return new Relation(
        declaration.name().text(),
        List.copyOf(columns),
        mark,
        IoDirectiveChecker.of(own, Statement.Direction.INPUT, ".facts"),
        IoDirectiveChecker.of(own, Statement.Direction.OUTPUT, ".csv"),
        own.stream().anyMatch(each -> each.direction() == Statement.Direction.PRINTSIZE),
        assertion,
        Orderings.of(
            ioStatementsOf(declaration.name()),
            query,
            columns.stream().map(Relation.Column::name).toList()));
  }
}
