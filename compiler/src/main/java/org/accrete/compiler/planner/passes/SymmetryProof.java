package org.accrete.compiler.planner.passes;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Proves from the shape of clauses that whenever they derive a row, they also derive it with its
 * last two columns swapped: the clauses, or what they become as the sets that they read are
 * inlined, are the same ones as their mirror images.
 */
record SymmetryProof(LogicalProgram program) {
  private static final int MOST_CLAUSES = 64;
  private static final int MOST_DEPTH = 4;

  /** False if it cannot tell. */
  boolean holds(List<Clause> links) {
    List<Clause> clauses = links;
    for (int depth = 0; depth <= MOST_DEPTH; depth++) {
      if (CanonicalForm.of(clauses)
          .equals(CanonicalForm.of(clauses.stream().map(SymmetryProof::mirrored).toList()))) {
        return true;
      }
      clauses = inlineOnce(clauses, _ -> true);
    }
    return false;
  }

  static Clause mirrored(Clause link) {
    List<Register> row = new ArrayList<>(link.head().variables());
    Collections.swap(row, row.size() - 2, row.size() - 1);
    return link.deriving(link.head().relation(), List.copyOf(row));
  }

  /** The clauses with the chosen sets inlined, and then those that these read, and so on. */
  List<Clause> inlineAll(List<Clause> clauses, Predicate<Definition> chosen) {
    List<Clause> inlined = clauses;
    for (int depth = 0; depth < MOST_DEPTH; depth++) {
      inlined = inlineOnce(inlined, chosen);
    }
    return inlined;
  }

  private List<Clause> inlineOnce(List<Clause> written, Predicate<Definition> chosen) {
    Set<String> read =
        written.stream().flatMap(clause -> clause.relationsRead().stream()).collect(toSet());
    List<Clause> clauses = written;
    // From the inputs up, so that what one inlining brings in waits for the next turn.
    for (LogicalProgram.Stratum stratum : program.strata()) {
      Definition relation = stratum.definitions().getFirst();
      if (read.contains(relation.name())
          && !stratum.isRecursive()
          && isUnionOfItsClauses(relation)
          && chosen.test(relation)) {
        clauses = inline(clauses, relation);
      }
    }
    return clauses;
  }

  /** Being an output as well changes none of its rows. */
  private static boolean isUnionOfItsClauses(Definition relation) {
    return relation.isPlainSet()
        || (relation.form() instanceof Definition.Stored
            && relation.as(new Definition.Free()).isPlainSet());
  }

  /** Leaves the clauses as they are if there would be too many. */
  private static List<Clause> inline(List<Clause> clauses, Definition relation) {
    Deque<Clause> waiting = new ArrayDeque<>(clauses);
    List<Clause> done = new ArrayList<>();
    while (!waiting.isEmpty()) {
      Cancellation.check();
      Clause clause = waiting.removeFirst();
      List<Goal.Match> uses = clause.matches(List.of(relation.name()));
      if (uses.isEmpty()) {
        done.add(clause);
      } else {
        waiting.addAll(InlineRelations.inline(clause, uses.getFirst(), relation));
      }
      if (done.size() + waiting.size() > MOST_CLAUSES
          || clause.body().size() > InlineRelations.MOST_GOALS) {
        return clauses;
      }
    }
    return done;
  }
}
