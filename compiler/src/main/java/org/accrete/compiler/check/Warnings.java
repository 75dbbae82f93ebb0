package org.accrete.compiler.check;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;

/**
 * Finds what is legal but probably a mistake. {@code .pragma "suppress-warnings" "a,b"} silences
 * the warnings about those relations and their rules, and {@code "*"} all.
 */
final class Warnings {

  private final Set<String> suppressed = new HashSet<>();
  private final Set<Diagnostic> found = new LinkedHashSet<>();

  private Warnings() {}

  /**
   * The warnings about a program that has no errors.
   *
   * @param clauses its rules and facts as written, with the heads inferred for the others
   */
  static List<Diagnostic> of(
      List<Statement> statements,
      List<Statement.Clause> clauses,
      Program program,
      SingleRowRelations singleRow,
      Declarations declarations,
      SourceMap sourceMap) {
    Warnings warnings = new Warnings();
    for (Statement statement : statements) {
      if (statement instanceof Statement.Pragma(String key, String value)
          && key.equals("suppress-warnings")) {
        warnings.suppressed.addAll(List.of(value.split("[,\\s]+")));
      }
    }
    clauses.forEach(clause -> ClauseWarnings.check(clause, warnings));
    new CrossProducts(program, singleRow, sourceMap, warnings).check();
    TruncationWarnings.check(program, sourceMap, warnings);
    boolean showsAllOutputs = statements.stream().noneMatch(Statement.Only.class::isInstance);
    warnings.checkRelations(program, declarations, showsAllOutputs);
    return warnings.found.stream().sorted(Diagnostic.IN_TEXT_ORDER).toList();
  }

  /** Whether a warning about this relation would be reported. */
  boolean wants(String relation) {
    // A pragma inside a component speaks of the relation by its name there.
    String unqualified = relation.substring(relation.lastIndexOf('.') + 1);
    return found.size() < ProgramLimits.MAX_DIAGNOSTICS
        && Stream.of("*", relation, unqualified).noneMatch(suppressed::contains);
  }

  void add(String relation, SourceSpan place, String message, String remedy) {
    if (wants(relation)) {
      found.add(place.warning(message, remedy));
    }
  }

  /** Each recursion is judged as a whole: reading itself neither fills a relation nor uses it. */
  private void checkRelations(Program program, Declarations declarations, boolean showsAllOutputs) {
    Set<String> filled = new HashSet<>();
    program.relations().stream()
        .filter(Relation::isInput)
        .forEach(input -> filled.add(input.name()));
    program.facts().forEach(fact -> filled.add(fact.relation()));
    Set<String> used = new HashSet<>();
    program.relations().stream()
        .filter(Relation::isRequired)
        .forEach(each -> used.add(each.name()));
    for (Stratum stratum : program.strata()) {
      Set<String> own = new HashSet<>(stratum.relations());
      for (Rule rule : stratum.rules()) {
        rule.body().stream()
            .flatMap(Literal::relations)
            .filter(read -> !own.contains(read))
            .forEach(used::add);
        if (rule.body().stream()
            .filter(Literal.Atom.class::isInstance)
            .flatMap(Literal::relations)
            .noneMatch(own::contains)) {
          filled.add(rule.head().relation());
        }
      }
    }
    for (Stratum stratum : program.strata()) {
      String name = stratum.relations().getFirst();
      SourceSpan place = declarations.placeOf(name);
      boolean isUsed = stratum.relations().stream().anyMatch(used::contains);
      if (isUsed && stratum.relations().stream().noneMatch(filled::contains)) {
        add(
            name,
            place,
            "nothing fills `" + name + "`, so it is always empty",
            stratum.recursive()
                ? "its rules all need a row of the recursion: add one that starts it"
                : "add `.input " + name + "`, a fact or a rule");
      } else if (!isUsed && showsAllOutputs && place.isInMainFile() && !name.contains(".")) {
        // A library or a component may offer more than each user needs.
        add(
            name,
            place,
            "nothing reads `" + name + "`, and it is not an output",
            "add `.output " + name + "`, or remove it");
      }
    }
  }
}
