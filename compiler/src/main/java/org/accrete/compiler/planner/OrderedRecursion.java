package org.accrete.compiler.planner;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.lowering.CycleReport;
import org.accrete.compiler.planner.lowering.KeyGraph;
import org.accrete.compiler.planner.lowering.LayerLowering;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.query.Cancellation;

/**
 * Plans what an ordered recursion needs because its keys may have cycles. If they have none, its
 * lowered clauses derive it in one stage. A cycle through an aggregate or a negation fails the
 * query, and plain cycles are derived {@linkplain LayerLowering layer by layer}.
 */
final class OrderedRecursion {
  private final KeyOrder order;
  private final Worklist worklist;
  private final KeyGraph graph;
  private boolean isSearched;
  private Optional<Layers> layers = Optional.empty();

  /** How the graph of keys ends. */
  private enum End {
    /** The last layer has no stuck key. */
    IN_ORDER,
    /** It has, but none is blocked. */
    PLAIN_CYCLES,
    /** All its stuck keys are blocked. */
    FORBIDDEN_CYCLE
  }

  private record Layers(int count, End end) {}

  OrderedRecursion(KeyOrder order, ProgramStatistics statistics, Worklist worklist) {
    this.order = order;
    this.worklist = worklist;
    graph = new KeyGraph(order, statistics);
  }

  boolean isIn(Worklist other) {
    return worklist.equals(other);
  }

  boolean has(Rule rule) {
    return order.contains(rule.head().relation());
  }

  /** Makes the relations wait for the graph, if the program allows plain cycles. */
  void enter(LogicalProgram program) {
    if (order.allowsPlainCycles()) {
      order.relations().forEach(each -> worklist.redefineLater(each.name(), () -> define(program)));
    }
  }

  /** The error check of one rule must not drop what that of the next will read. */
  void needAllThatRulesRead() {
    worklist.needAll(relationsRead().toList());
  }

  private Stream<String> relationsRead() {
    return order.rules().stream().flatMap(rule -> rule.body().stream()).flatMap(Literal::relations);
  }

  /** Whether the graph must be searched, since a countdown has reported a cycle or might not. */
  boolean needsCheck() {
    return isReported() || order.allowsPlainCycles() || !order.waitsForAllItReads();
  }

  private boolean isReported() {
    return order.rules().stream()
        .anyMatch(rule ->
            worklist
                .context()
                .errors()
                .contains(new EvaluationError(rule.number(), EvaluationError.Kind.CYCLE)));
  }

  /** Needs what is missing to tell whether a cycle fails the query. */
  CheckResult verdict() {
    Layers found = layers().orElse(null);
    if (found == null) {
      return CheckResult.PENDING;
    } else if (found.end() == End.FORBIDDEN_CYCLE) {
      CycleReport report = new CycleReport(order, graph);
      LogicalProgram cycle = report.program(found.count());
      StratumRegistrar.enter(cycle, worklist);
      String answer = cycle.answers().getFirst();
      return worklist.need(answer).isEmpty()
          ? CheckResult.PENDING
          : CheckResult.of(
              Optional.of(
                  report.reason(worklist.context().table(answer).statistics()) + whyNotBySteps()));
    } else if (isReported()) {
      throw new IllegalStateException("a countdown waits, though no cycle keeps it waiting");
    }
    return CheckResult.CLEARED;
  }

  private String whyNotBySteps() {
    List<String> names = order.relations().stream().map(Relation::name).toList();
    return StepOrder.whyNot(new Stratum(names, order.rules(), true), order::relation)
        .map(reason -> " The recursion cannot go by steps either, since " + reason + ".")
        .orElse("");
  }

  /** Empty while some layer has yet to be found. */
  private Optional<Layers> layers() {
    if (!isSearched) {
      layers = search();
      isSearched = true;
    }
    return layers;
  }

  private Optional<Layers> search() {
    // Or what only the rules read would be dropped once the links exist, and derived again.
    worklist.needAll(relationsRead().filter(name -> !order.contains(name)).toList());
    for (int layer = 1; ; layer++) {
      Cancellation.check();
      StratumRegistrar.enter(graph.layer(layer), worklist);
      worklist.need(graph.links(layer));
      long stuck = worklist.need(graph.stuck(layer)).map(RelationStats::rows).orElse(-1L);
      long blocked =
          stuck <= 0
              ? stuck
              : worklist.need(graph.blocked(layer)).map(RelationStats::rows).orElse(-1L);
      if (blocked < 0) {
        return Optional.empty();
      } else if (blocked == 0 || blocked == stuck) {
        return Optional.of(
            new Layers(
                layer,
                stuck == 0 ? End.IN_ORDER : blocked == 0 ? End.PLAIN_CYCLES : End.FORBIDDEN_CYCLE));
      }
    }
  }

  private void define(LogicalProgram program) {
    Layers found = layers().orElse(null);
    if (found == null) {
      return;
    } else if (found.equals(new Layers(1, End.IN_ORDER))) {
      program.allStrata().stream()
          .filter(stratum -> stratum.names().stream().anyMatch(order::contains))
          .forEach(stratum -> StratumRegistrar.enter(stratum, worklist));
      return;
    }
    LayerLowering lowering = new LayerLowering(order, graph);
    boolean fails = found.end() == End.FORBIDDEN_CYCLE;
    for (int layer = 1; layer <= found.count() && !fails; layer++) {
      Cancellation.check();
      StratumRegistrar.enter(lowering.keysInOrder(layer), worklist);
      if (layer < found.count() || found.end() == End.PLAIN_CYCLES) {
        StratumRegistrar.enter(lowering.keysOnCycles(layer), worklist);
      }
    }
    for (Relation relation : order.relations()) {
      String name = relation.name();
      // The check will fail the query, but a refresh derives its relations first.
      List<Clause> rows =
          fails
              ? List.of()
              : List.of(Clause.copying(name, lowering.rowsOf(name), relation.readTypes()));
      worklist.define(program.definition(name).with(rows));
    }
  }
}
