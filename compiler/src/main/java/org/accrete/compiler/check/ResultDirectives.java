package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.compiler.expand.Expander;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;

/**
 * What a program says about how its answer is shown.
 *
 * @param outputs by relation, its {@code .output} directives
 * @param counted the relations with a {@code .printsize}
 */
public record ResultDirectives(Map<String, List<IoDirective>> outputs, List<String> counted) {
  public static ResultDirectives of(Program program) {
    Map<String, List<IoDirective>> outputs = new TreeMap<>();
    program.outputs().forEach(output -> outputs.put(output.name(), output.outputs()));
    return new ResultDirectives(
        outputs,
        program.relations().stream().filter(Relation::printSize).map(Relation::name).toList());
  }

  /**
   * For a program that an earlier release ran to this answer, and that no longer compiles as it
   * did. Its rules are not checked. If not even its directives can be read, each output has the
   * default.
   */
  public static ResultDirectives ofOutdated(String text, List<RelationSchema> answer) {
    SourceText source = new SourceText("program", text);
    try {
      return of(Expander.instantiate(Parser.program(source)), answer, source);
    } catch (ProgramError _) {
      return of(List.of(), answer, source);
    }
  }

  private static ResultDirectives of(
      List<Statement> program, List<RelationSchema> answer, SourceText source) {
    List<Statement.IoStatement> written =
        program.stream()
            .filter(Statement.IoStatement.class::isInstance)
            .map(Statement.IoStatement.class::cast)
            .toList();
    Map<String, List<Statement.IoStatement>> declared =
        written.stream()
            .filter(each -> each.direction() == Statement.Direction.OUTPUT)
            .collect(Collectors.groupingBy(each -> each.relation().text()));
    Map<String, Statement.Query> questions = new HashMap<>();
    program.stream()
        .filter(Statement.Query.class::isInstance)
        .map(Statement.Query.class::cast)
        .forEach(each -> questions.put(Statement.Query.relation(questions.size() + 1), each));

    Map<String, List<IoDirective>> outputs = new TreeMap<>();
    for (RelationSchema schema : answer) {
      Statement.Query question = questions.get(schema.relation());
      List<Statement.IoStatement> own =
          new ArrayList<>(declared.getOrDefault(schema.relation(), List.of()));
      if (own.isEmpty()) {
        own.add(
            new Statement.IoStatement(
                Statement.Direction.OUTPUT,
                new Token(Token.Kind.WORD, schema.relation(), new SourceSpan(source, 0, 0)),
                question == null ? List.of() : Orderings.optionsOf(question, schema.columns())));
      }
      outputs.put(
          schema.relation(), IoDirectiveChecker.of(own, Statement.Direction.OUTPUT, ".csv"));
    }
    return new ResultDirectives(
        outputs,
        written.stream()
            .filter(each -> each.direction() == Statement.Direction.PRINTSIZE)
            .map(each -> each.relation().text())
            .toList());
  }
}
