package org.accrete.engine.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.accrete.base.columns.Type;
import org.accrete.engine.exchange.Outbox;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.pipeline.Chain;
import org.accrete.engine.pipeline.HubGauge;
import org.accrete.engine.pipeline.Lengths;
import org.accrete.engine.pipeline.Segment;
import org.accrete.engine.store.Feed;
import org.accrete.engine.store.Front;
import org.accrete.engine.store.Pending;
import org.accrete.engine.store.Stamps;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Source;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one worker fires next, and sees each firing through.
 *
 * <p>Parked rows go first, so that few more join them; then input, since facts derived from part of
 * it tend to be overtaken. Then the stores take turns, each in the partition that has its best
 * facts. A firing takes about as many facts as make one step's work, so facts with many
 * consequences are fired a few at a time, in good order.
 */
final class Agenda {
  private static final class Origin {
    final int number;
    final List<Segment> segments;

    /** Made at the first firing, since most exchanges never park a row. */
    final List<Chain> chains = new ArrayList<>();

    final long[][] facts;
    int limit = 1;
    @Nullable Settling settling;

    Origin(int number, List<Segment> segments, long[][] facts) {
      this.number = number;
      this.segments = segments;
      this.facts = facts;
    }
  }

  private static final class Firing {
    final Origin origin;
    final Partition partition;
    final int facts;
    int started;
    long work;
    OptionalLong heavySinceNanos = OptionalLong.empty();

    Firing(Origin origin, Partition partition, int facts) {
      this.origin = origin;
      this.partition = partition;
      this.facts = facts;
    }

    Pending pending() {
      return partition.origins().get(origin.number);
    }
  }

  private final List<Partition> partitions;
  private final Outbox outbox;
  private final Function<Segment, Chain> chainOf;
  private final int vectorRows;
  private final int firingRows;
  private final long overdueNanos;
  private final LongSupplier clock;
  private final List<Origin> inputs = new ArrayList<>();
  private final List<Origin> stores = new ArrayList<>();
  private final List<Stamps> lengths = new ArrayList<>();
  private int turn;
  private @Nullable Firing firing;
  private long fired;

  Agenda(
      Blueprint blueprint,
      List<Partition> partitions,
      Outbox outbox,
      Function<Segment, Chain> chains,
      int vectorRows,
      int firingRows,
      long overdueNanos,
      LongSupplier clock) {
    this.partitions = partitions;
    this.outbox = outbox;
    chainOf = chains;
    this.vectorRows = vectorRows;
    this.firingRows = firingRows;
    this.overdueNanos = overdueNanos;
    this.clock = clock;
    for (Blueprint.Origin origin : blueprint.origins()) {
      Source source = origin.source();
      int number = inputs.size() + stores.size();
      List<Segment> started = origin.segments();
      if (source instanceof Source.Fired parked && blueprint.parksRows(parked.store())) {
        inputs.addFirst(
            new Origin(number, started, new long[parked.bindings().size()][vectorRows]));
      } else if (source instanceof Source.Fired fromStore) {
        List<Type> types = blueprint.plan().stores().get(fromStore.store()).readTypes();
        stores.add(new Origin(number, started, new long[types.size()][vectorRows]));
        stores.getLast().settling =
            HubGauge.of(origin, types, vectorRows)
                .map(gauge -> new Settling(gauge, partitions.size(), clock))
                .orElse(null);
        if (Lengths.areIn(blueprint.plan(), fromStore.store())) {
          partitions.forEach(partition -> lengths.add((Stamps) partition.origins().get(number)));
        }
      } else {
        int width = source.bindings().stream().mapToInt(Binding::column).max().orElse(-1) + 1;
        inputs.add(new Origin(number, started, new long[width][vectorRows]));
      }
    }
  }

  /** Facts that are pending, or half fired. */
  long pending() {
    long pending = firing == null ? 0 : 1;
    for (Partition partition : partitions) {
      pending += partition.pending();
    }
    for (Origin store : stores) {
      pending += store.settling == null ? 0 : store.settling.waiting();
    }
    return pending;
  }

  /** Moves the horizon of the stores that have one. */
  Front reach(long horizon) {
    return lengths.stream().map(each -> each.reach(horizon)).reduce(Front.NONE, Front::plus);
  }

  /** Facts fired in this epoch. */
  long fired() {
    return fired;
  }

  /**
   * Fires until the budget is spent, credit runs out or nothing is pending among the partitions
   * given; returns the work.
   */
  int fireBest(int budgetRows, List<Partition> among) {
    int work = 0;
    while (work < budgetRows && outbox.hasCredit(0) && (firing != null || begin(among))) {
      int done = advance(budgetRows - work);
      if (done == 0) {
        break;
      }
      work += done;
    }
    return work;
  }

  private boolean begin(List<Partition> among) {
    for (Origin input : inputs) {
      if (begin(input, among)) {
        return true;
      }
    }
    for (int tried = 0; tried < stores.size(); tried++) {
      turn = (turn + 1) % stores.size();
      if (begin(stores.get(turn), among)) {
        return true;
      }
    }
    return false;
  }

  private boolean begin(Origin origin, List<Partition> among) {
    Settling settling = origin.settling;
    if (settling != null) {
      settling.release();
    }
    Partition best = null;
    long bestUrgency = 0;
    for (Partition partition : among) {
      Pending pending = partition.origins().get(origin.number);
      if (pending.isDue() && (best == null || pending.urgency() < bestUrgency)) {
        best = partition;
        bestUrgency = pending.urgency();
      }
    }
    if (best != null) {
      if (origin.chains.isEmpty()) {
        origin.segments.stream().map(chainOf).forEach(origin.chains::add);
      }
      Pending pending = best.origins().get(origin.number);
      int facts = pending.take(origin.limit, origin.facts);
      if (settling != null && pending instanceof Stamps stamps) {
        facts = settling.sift(best, stamps, origin.facts, facts);
      }
      firing = new Firing(origin, best, facts);
    }
    return best != null;
  }

  /**
   * A firing is stamped only at its end, so a new epoch repeats all of it. One that goes on and on
   * is therefore cut short, by parking its half-joined rows.
   */
  private boolean isOverdue(Firing current) {
    if (current.work < 2L * firingRows || current.partition.isFinished()) {
      return false;
    }
    long nowNanos = clock.getAsLong();
    current.heavySinceNanos = OptionalLong.of(current.heavySinceNanos.orElse(nowNanos));
    return nowNanos - current.heavySinceNanos.getAsLong() >= overdueNanos;
  }

  /** Takes the firing through its origin's chains, one after another. */
  private int advance(int budgetRows) {
    Firing current = firing;
    if (current == null) {
      return 0;
    }
    List<Chain> chains = current.origin.chains;
    if (current.started > 0 && !chains.get(current.started - 1).isDone()) {
      outbox.narrow(current.pending().takenOnlyForThoseBehind());
      int work = chains.get(current.started - 1).run(outbox.generation(), budgetRows);
      outbox.narrow(false);
      current.work += work;
      if (work > 0 && isOverdue(current)) {
        chains.get(current.started - 1).divert();
      }
      return work;
    } else if (current.started < chains.size() && current.facts > 0) {
      chains.get(current.started++).start(current.origin.facts, current.facts, current.partition);
      return 1;
    }
    current.pending().fired(outbox.generation());
    fired += current.facts;
    long fitting = (long) current.facts * firingRows / (current.work + 1);
    current.origin.limit = Math.clamp(fitting, 1, Math.min(vectorRows, 8 * current.origin.limit));
    firing = null;
    Feed.Preparation preparation = current.pending().preparation();
    chains.getFirst().countJoined(preparation.joined());
    return Math.max(1, current.facts + preparation.rows());
  }
}
