package org.accrete.control.membership;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.placement.Placement;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.EntryKey;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.RefreshEntry;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;

/**
 * Changes the number of partitions when the cluster has grown or shrunk a great deal.
 *
 * <p>Kept indexes are dropped, and every other table ceases to claim that its rows lie by any key,
 * so its parts may be in any partitions: see {@code Part.partitionAmong}. Repair then copies each
 * part to its new holders, and the old copies stay until it has. After that, {@code RewriteManager}
 * gives the data sets their layouts back.
 */
final class Repartitioning {
  /** With fewer for each worker, one partition more than the next worker costs too much. */
  private static final int FEWEST_PER_WORKER = 2;

  /** So many times the number that would suit the cluster make lookups and small stages slow. */
  private static final int MOST_EXCESS = 4;

  private Repartitioning() {}

  static boolean areTooFew(int partitions, List<Member> live) {
    int workers = live.stream().mapToInt(member -> member.identity().workers()).sum();
    return partitions < FEWEST_PER_WORKER * workers && partitions < Placement.partitionsFor(live);
  }

  static boolean areTooMany(int partitions, List<Member> live) {
    return partitions > MOST_EXCESS * Placement.partitionsFor(live);
  }

  /**
   * The queries, loads and refreshes that have begun something that depends on the number. A load's
   * blocks lie by no key, so only its passes do.
   */
  static List<EntryKey> begunWork(Catalogue state) {
    return Stream.of(
            state.all(SealedWork.class).stream().filter(work -> hasBegun(work.query(), state)),
            state.all(RefreshEntry.class).stream().filter(refresh -> !refresh.work().isEmpty()),
            state.all(LoadEntry.class).stream().filter(load -> !load.passes().isEmpty()))
        .flatMap(entries -> entries.map(CatalogueEntry::key))
        .toList();
  }

  static boolean hasBegun(long query, Catalogue state) {
    return state.find(RunningStage.class, query).isPresent()
        || !state.get(SealedWork.class, query).heldTables().isEmpty();
  }

  static boolean isDraining(ClusterView view) {
    return view.live().stream()
        .filter(Member::draining)
        .anyMatch(member -> view.holdsAnyPartition(member.id()));
  }

  /** Must be committed together with the new placement. */
  static void forgetRoutes(WorkingState workingState) {
    // Their tables are left to CatalogueGc, which knows whether anything else names them.
    workingState.state().all(CachedIndex.class).forEach(workingState::remove);
    workingState.state().all(Rewrite.class).stream()
        .filter(Rewrite::isMerge)
        .forEach(workingState::remove);
    for (TableDescription description : workingState.state().all(TableDescription.class)) {
      Table table = description.table();
      if (!(table.route() instanceof Route.Anywhere && table.key().isEmpty())) {
        workingState.put(new TableDescription(table.asLoaded()));
      }
    }
  }
}
