package org.accrete.compiler.planner.incremental;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Pieces;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Derives a cached view from its {@link Pieces}. If appends have only added rows to it, those
 * become a further piece. If they have taken any out, its rows are copied without them, but not
 * derived again.
 */
public final class ViewMaintenance {
  private final Definition view;
  private final Seal.Cached role;
  private final Pieces pieces;
  private final Worklist worklist;
  private final String present;
  private final Maintenance maintenance;

  private ViewMaintenance(
      Definition view,
      Pieces pieces,
      LogicalProgram program,
      ProgramStatistics statistics,
      Worklist worklist,
      Consumer<LogicalProgram.Stratum> registrar) {
    this.view = view;
    this.pieces = pieces;
    this.worklist = worklist;
    role = (Seal.Cached) view.role();
    String former = "view " + pieces.tables().getLast().id();
    present = StageBuilder.displayName(view.name()) + StageBuilder.version(view.name());
    var earlier =
        new Maintenance.Earlier(
            relation -> pieces.versions().getOrDefault(relation, -1L),
            Map.of(present, List.of(rowsAs(former))),
            Set.of(),
            former);
    Definition whole = view.renamedTo(present, view.clauses());
    registrar.accept(new LogicalProgram.Stratum(List.of(whole)));
    var beneath = new LogicalProgram(Lists.plus(program.needed(), whole), List.of(present));
    maintenance = new Maintenance(beneath, statistics, earlier, worklist, registrar);
  }

  /** Has the worklist derive each of the program's views from its pieces, where that pays. */
  public static void enter(
      LogicalProgram program,
      ProgramStatistics statistics,
      Worklist worklist,
      Consumer<LogicalProgram.Stratum> registrar) {
    for (Definition view : program.needed()) {
      if (!statistics.isCached(view.name())) {
        of(view, program, statistics, worklist, registrar)
            .ifPresent(following -> worklist.redefineLater(view.name(), following::define));
      }
    }
  }

  /** Whether the view has pieces that lack little. */
  public static boolean isCheap(
      Definition view, LogicalProgram program, ProgramStatistics statistics) {
    return of(view, program, statistics, new Worklist(statistics.context()), _ -> {}).isPresent();
  }

  /** Whether the relation is a view whose pieces lack nothing. */
  public static boolean isComplete(Definition relation, PlanningContext context) {
    return piecesOf(relation, context)
        .filter(pieces -> pieces.versions().equals(stateOf(relation).orElseThrow().versions()))
        .isPresent();
  }

  private static Optional<ViewMaintenance> of(
      Definition view,
      LogicalProgram program,
      ProgramStatistics statistics,
      Worklist worklist,
      Consumer<LogicalProgram.Stratum> registrar) {
    return piecesOf(view, worklist.context())
        .map(pieces -> new ViewMaintenance(view, pieces, program, statistics, worklist, registrar))
        .filter(following -> following.maintenance.obstacle().isEmpty());
  }

  private static Optional<Pieces> piecesOf(Definition relation, PlanningContext context) {
    return stateOf(relation).flatMap(now -> Pieces.within(now, context).stream().findFirst());
  }

  private static Optional<Derivation.State> stateOf(Definition relation) {
    return relation.role() instanceof Seal.Cached cached ? cached.state() : Optional.empty();
  }

  private void define() {
    if (isComplete(view, worklist.context())) {
      pieces.tables().forEach(piece -> worklist.need(piece.derivation().orElseThrow().relation()));
      worklist.give(
          new RelationStats(
              view.name(), view.sealedTypes(), List.of(rowsAs(view.name())), worklist.context()));
    } else if (maintenance.advance()) {
      Delta delta = maintenance.delta(present);
      List<Table> kept = pieces.kept(rows(delta.gained()), worklist.context().thresholds());
      if (kept.isEmpty() || rows(delta.lost()) > 0) {
        defineCopy(view.name(), List.of(present), role);
      } else {
        definePiece(kept, delta.gained());
      }
    }
  }

  private void definePiece(List<Table> kept, String gained) {
    String name = view.name() + StageBuilder.VERSION + kept.getLast().id();
    List<RelationSource.OfTable> rest =
        pieces.tables().stream()
            .skip(kept.size())
            .map(piece -> RelationSource.OfTable.whole(piece, Optional.empty()))
            .toList();
    var absorbed =
        new RelationStats(
            "last pieces of " + present, view.sealedTypes(), rest, worklist.context());
    worklist.give(absorbed);
    defineCopy(
        name,
        List.of(gained, absorbed.name()),
        new Seal.Cached(role.sources(), role.state().map(now -> now.following(kept.getLast()))));
    worklist.need(name);
  }

  /** It lies as the pieces do, if a definition can say how that is. */
  private void defineCopy(String name, List<String> sources, Seal.Role cached) {
    Table like = pieces.tables().getFirst();
    List<Clause> clauses =
        sources.stream().map(each -> Clause.copying(name, each, view.sealedTypes())).toList();
    boolean canLieAlike =
        like.key().equals(Lists.upTo(like.key().size()))
            && !(like.route() instanceof Route.Anywhere);
    worklist.define(
        Definition.of(Merge.SET, clauses)
            .as(
                canLieAlike
                    ? new Definition.Keyed(
                        cached, like.key().size(), like.route(), Optional.empty())
                    : new Definition.Stored(cached)));
  }

  private long rows(String relation) {
    return worklist.known(relation).orElseThrow().rows();
  }

  private RelationSource.OfTable rowsAs(String identity) {
    return RelationSource.OfTable.whole(
        Table.union(pieces.tables()),
        Optional.of(new RelationSource.Shared(identity, role.sources(), pieces.tables())));
  }
}
