package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.accrete.compiler.link.EarlierLinking;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LibrarySources;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.core.plan.ScalarOperator;

/**
 * Recognises the programs that release 0.2.0 could answer wrongly, so that what it saved of them is
 * stale until it has been computed again. It errs towards suspicion, which costs one refresh.
 */
final class EarlierFaults {
  /** Why such a relation is stale. */
  static final String REASON = "a fault that could give its program wrong rows has been fixed";

  private static final Pattern EQUATED_PI = Pattern.compile("\\bpi\\s*+=|=\\s*+pi\\b");

  private final Program program;
  private final Set<String> recursive;

  private EarlierFaults(Program program) {
    this.program = program;
    recursive =
        program.strata().stream()
            .filter(Stratum::recursive)
            .flatMap(stratum -> stratum.relations().stream())
            .collect(Collectors.toSet());
  }

  /** The recipe with any doubt, and with today's text if it ran a program of the library. */
  static Recipe examined(Recipe recipe, Program program) {
    QueryRequest request = recipe.request();
    String library = request.invocation().library();
    var text =
        new EarlierLinking(request.programName(), request.unlinkedProgram(), request.linkOptions());
    if (EarlierLinking.isCorrected(library) || text.isFaulty()) {
      return LibrarySources.text(library)
          .filter(_ -> !text.includesUsersFile())
          .map(today -> recipe.withProgram(linked(today, request)).doubted(REASON))
          .orElseGet(() -> recipe.doubted(Recipe.FAULTY_TEXT));
    }
    return text.wasMisunderstood() || mayAffect(program) ? recipe.doubted(REASON) : recipe;
  }

  /** The stored relations stay as they were linked, since a refresh looks them up again. */
  private static String linked(String text, QueryRequest request) {
    Invocation given = request.invocation();
    var options = new LinkOptions(given.parameters(), given.only(), Set.of(), List.of(), Map.of());
    return Linker.link(request.programName(), text, IncludedFiles.NONE, options, _ -> List.of())
        + RecipeLookups.linksOf(request).section();
  }

  private static boolean mayAffect(Program program) {
    EarlierFaults faults = new EarlierFaults(program);
    Set<String> needed = program.neededRelations();
    boolean hasSnapshotsInComponent =
        needed.stream()
            .filter(name -> name.contains("."))
            .flatMap(name -> program.relation(name).inputs().stream())
            .anyMatch(input -> input.snapshotsOf().isPresent());
    Set<String> shown = program.neededBy(program.outputs().stream().map(Relation::name).toList());
    return hasSnapshotsInComponent
        || !shown.containsAll(program.describedBy(shown))
        || program.strata().stream()
            .anyMatch(stratum ->
                stratum.rules().stream()
                    .filter(rule -> needed.contains(rule.head().relation()))
                    .filter(rule -> program.relation(rule.head().relation()).assertion().isEmpty())
                    .anyMatch(rule ->
                        EQUATED_PI.matcher(rule.text()).find()
                            || hasConditional(rule.head().terms())
                            || faults.affect(rule.body(), stratum)));
  }

  private boolean affect(List<Literal> body, Stratum stratum) {
    return body.stream()
        .anyMatch(literal ->
            hasConditional(literal.terms())
                || switch (literal) {
                  case Literal.Negation negation -> negatesMergedValue(negation);
                  case Literal.Atom atom ->
                      !stratum.relations().contains(atom.relation())
                          && joinsMergedValue(atom, body);
                  case Literal.Aggregate aggregate ->
                      hasConditional(aggregate.value().stream().toList())
                          || affect(aggregate.body(), stratum);
                  default -> false;
                });
  }

  private boolean negatesMergedValue(Literal.Negation negation) {
    Relation relation = program.relation(negation.relation());
    return relation.mark().improves() && negation.columns().contains(relation.arity() - 1);
  }

  private boolean joinsMergedValue(Literal.Atom atom, List<Literal> body) {
    return recursive.contains(atom.relation())
        && program.relation(atom.relation()).mark().improves()
        && body.stream()
            .anyMatch(other ->
                other instanceof Literal.Atom
                    && !other.equals(atom)
                    && other.terms().contains(atom.arguments().getLast()));
  }

  private static boolean hasConditional(List<Term> terms) {
    return terms.stream()
        .anyMatch(term ->
            term instanceof Term.Apply apply
                && (apply.operator() == ScalarOperator.IF || hasConditional(apply.operands())));
  }
}
