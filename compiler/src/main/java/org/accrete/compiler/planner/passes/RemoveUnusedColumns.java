package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Removes the columns of a derived relation that no answer depends on (projection pushdown). If
 * {@code reach(seed, x)} is read only for its {@code x}, each vertex is then visited once, and not
 * once for each seed.
 *
 * <p>A column that is only passed on to another unused column is unused too, so the strata are
 * taken from the answers down, and each to a fixpoint.
 */
final class RemoveUnusedColumns implements Pass {
  /** It narrows no relation that may fail, and a reader that may fail keeps all its bindings. */
  @Override
  public boolean preservesErrors() {
    return true;
  }

  @Override
  public LogicalProgram apply(LogicalProgram original, ProgramStatistics statistics) {
    InclusionProof inclusions = new InclusionProof(original);
    LogicalProgram program =
        original.rewriteClauses(clause -> List.of(inclusions.withoutImpliedAtoms(clause)));
    Usage usage = new Usage(program, statistics);
    List<Definition> changed = new ArrayList<>();
    for (Definition relation : usage.names.isEmpty() ? List.<Definition>of() : program.needed()) {
      Definition narrowed = relation.rewriteClauses(clause -> List.of(usage.narrow(clause)));
      changed.add(
          usage.names.containsKey(relation.name())
              ? Definition.of(relation.merge(), narrowed.clauses())
              : narrowed);
    }
    return changed.isEmpty() ? original : program.with(changed);
  }

  /** Which columns are used, of each relation that could do without the others. */
  private static final class Usage {
    private final LogicalProgram program;
    private final ProgramStatistics statistics;
    private final Map<String, SortedSet<Integer>> used = new HashMap<>();

    /** The new names of the relations that lose columns. */
    private final Map<String, String> names = new HashMap<>();

    Usage(LogicalProgram program, ProgramStatistics statistics) {
      this.program = program;
      this.statistics = statistics;
      for (LogicalProgram.Stratum stratum : program.strata()) {
        for (Definition relation : stratum.definitions()) {
          if (stratum.isPlain() && mayNarrow(relation, statistics)) {
            List<Integer> merged = Lists.without(allColumns(relation), relation.keyColumns());
            used.put(relation.name(), new TreeSet<>(merged));
          }
        }
      }
      program.strata().reversed().forEach(this::markColumnsReadBy);
      RelationNames supply = program.newNames();
      for (Definition relation : program.needed()) {
        if (columnsOf(relation).size() < relation.types().size()) {
          names.put(relation.name(), supply.next("projected %s", relation.name()));
        }
      }
    }

    /** A relation that only picks columns is never derived, and so has nothing to gain. */
    private static boolean mayNarrow(Definition relation, ProgramStatistics statistics) {
      return relation.form() instanceof Definition.Free
          && relation.merge() != Merge.COUNT
          && !relation.clauses().stream().allMatch(clause -> clause.projected().isPresent())
          && !statistics.mayFail(relation);
    }

    private void markColumnsReadBy(LogicalProgram.Stratum stratum) {
      for (boolean grew = true; grew; ) {
        Cancellation.check();
        grew = false;
        for (Definition reader : stratum.definitions()) {
          reader.operands().forEach(this::markAll);
          for (Clause clause : reader.clauses()) {
            Clause narrow = withHeadColumns(clause, columnsOf(reader), "");
            for (Goal goal : narrow.body()) {
              grew |= mark(goal, narrow, reader, stratum);
            }
          }
        }
        grew &= stratum.isRecursive();
      }
    }

    /** Returns whether it found a new use. A subquery counts rows, and so uses every column. */
    private boolean mark(Goal goal, Clause clause, Definition reader, LogicalProgram.Stratum own) {
      Atom atom = goal.tableAtom().orElse(null);
      if (atom == null || !own.isPlain()) {
        goal.relationsRead().forEach(this::markAll);
        return false;
      }
      SortedSet<Integer> columns = used.get(atom.relation());
      if (columns == null) {
        return false;
      }
      Definition read = program.definition(atom.relation());
      return columns.addAll(
          needsEveryValue(atom, clause, reader, own) ? allColumns(read) : atom.columns());
    }

    /**
     * Without a key column, a {@code min} relation keeps only the least of what were several
     * values. That is enough for its own recursion, which is monotone, and for a reader that takes
     * the least, unless one of the other values could make the clause fail.
     */
    private boolean needsEveryValue(
        Atom atom, Clause clause, Definition reader, LogicalProgram.Stratum own) {
      Definition read = program.definition(atom.relation());
      int last = read.types().size() - 1;
      if (read.merge() == Merge.SET || !atom.columns().contains(last)) {
        return false;
      }
      return own.contains(atom.relation())
          ? statistics.mayFail(clause)
          : !(reader.merge() == read.merge()
              && clause.head().variables().getLast().equals(atom.at(last))
              && clause.uses().getOrDefault(atom.at(last), 0) == 2);
    }

    private void markAll(String relation) {
      SortedSet<Integer> columns = used.get(relation);
      if (columns != null) {
        columns.addAll(allColumns(program.definition(relation)));
      }
    }

    private List<Integer> columnsOf(Definition relation) {
      SortedSet<Integer> columns = used.get(relation.name());
      return columns == null ? allColumns(relation) : List.copyOf(columns);
    }

    private static List<Integer> allColumns(Definition relation) {
      return Lists.upTo(relation.types().size());
    }

    private static Clause withHeadColumns(Clause clause, List<Integer> columns, String name) {
      return clause.deriving(name, clause.head().at(columns)).withoutUnusedColumns();
    }

    Clause narrow(Clause clause) {
      String head = clause.head().relation();
      Clause headed =
          withHeadColumns(
              clause, columnsOf(program.definition(head)), names.getOrDefault(head, head));
      return headed.with(headed.head(), headed.body().stream().map(this::narrow).toList());
    }

    private Goal narrow(Goal goal) {
      Atom atom = goal.tableAtom().orElse(null);
      String name = atom == null ? null : names.get(atom.relation());
      if (atom == null || name == null) {
        return goal;
      }
      List<Integer> kept = columnsOf(program.definition(atom.relation()));
      Atom narrow = new Atom(name, Lists.positions(kept, atom.columns()), atom.variables());
      return goal instanceof Goal.Match ? new Goal.Match(narrow) : new Goal.Absent(narrow);
    }
  }
}
