package org.accrete.control.data;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Table;

/** Looks after the cached tables that follow appends; see {@link Derivation.State}. */
public final class CachedPieces {
  private CachedPieces() {}

  /** Drops the pieces whose rows the new one has taken in. Queries that read them keep them. */
  public static void dropSuperseded(Table newest, WorkingState workingState) {
    Catalogue state = workingState.state();
    Derivation.State now = newest.state().orElse(null);
    if (now == null) {
      return;
    }
    Set<Long> chain = new HashSet<>(Set.of(newest.id()));
    for (Optional<Long> piece = now.after(); piece.filter(state::hasTable).isPresent(); ) {
      chain.add(piece.orElseThrow());
      piece = state.table(piece.orElseThrow()).state().flatMap(Derivation.State::after);
    }
    for (CachedIndex cached : state.all(CachedIndex.class)) {
      Table piece = state.table(cached.table());
      if (!chain.contains(piece.id())
          && piece.state().filter(then -> then.isWithin(now)).isPresent()
          && areAlike(piece, newest)) {
        workingState.remove(cached);
      }
    }
  }

  /** A series has one view, but may have several indexes. */
  private static boolean areAlike(Table one, Table other) {
    return !(one.derivation().orElseThrow() instanceof Derivation.ByIndexing index)
        || (other.derivation().orElseThrow() instanceof Derivation.ByIndexing same
            && index.columns().equals(same.columns())
            && one.hasLayoutOf(other));
  }

  /** The states of the pieces that no other follows. */
  static List<Derivation.State> latest(Catalogue state) {
    Map<Long, Derivation.State> pieces = new TreeMap<>();
    state
        .all(CachedIndex.class)
        .forEach(cached ->
            state
                .table(cached.table())
                .state()
                .ifPresent(then -> pieces.put(cached.table(), then)));
    List.copyOf(pieces.values()).forEach(each -> each.after().ifPresent(pieces::remove));
    return List.copyOf(pieces.values());
  }

  /** Lets every query use what a refresh has cached of its own results, now that they are saved. */
  static void renumber(LongUnaryOperator committed, WorkingState workingState) {
    for (CachedIndex cached : workingState.state().all(CachedIndex.class)) {
      Table piece = workingState.state().table(cached.table());
      piece
          .state()
          .ifPresent(then -> {
            Map<Long, Long> versions = new TreeMap<>(then.versions());
            versions.replaceAll((_, version) -> committed.applyAsLong(version));
            if (!versions.equals(then.versions())) {
              var now = new Derivation.State(then.series(), versions, then.after());
              workingState.put(
                  new TableDescription(piece.madeBy(piece.derivation().orElseThrow().in(now))));
            }
          });
    }
  }
}
