package org.accrete.control.query;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.base.table.Statistics;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Kept;
import org.accrete.control.state.Member;
import org.accrete.control.state.Showing;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Rewind;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Store;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.Next;

/** The edits with which a stage starts and ends. */
final class Stages {
  private final Journal journal;
  private final Catalogue state;
  private final Histories histories;

  Stages(Journal journal, Histories histories) {
    this.journal = journal;
    this.state = journal.state();
    this.histories = histories;
  }

  /** The stage, if it is running and the epoch in which something was decided about it still is. */
  Optional<Stage> current(long id, long epoch) {
    return state.all(Stage.class).stream()
        .filter(stage -> stage.id() == id && epoch == state.epoch().number())
        .findAny();
  }

  /**
   * A running stage that will keep a table that this plan would keep too. A recursion may never
   * end, so it is not one to wait for.
   */
  Optional<Stage> building(StagePlan plan) {
    List<String> wanted = keptNames(plan);
    return state.all(Stage.class).stream()
        .filter(stage -> !stage.plan().recursive())
        .filter(stage -> !Collections.disjoint(keptNames(stage.plan()), wanted))
        .findFirst();
  }

  static List<String> keptNames(StagePlan plan) {
    return plan.stores().stream()
        .flatMap(store -> store.seal().stream())
        .filter(seal -> seal.role() instanceof Seal.Kept)
        .map(Seal::name)
        .toList();
  }

  /** Whether a snapshot shows its rows, or is about to. A successor could not build on that. */
  boolean isShown(Stage stage) {
    return stage.snapshot().isPresent()
        || state.get(Showing.class, stage.query()).latest().values().stream()
            .anyMatch(latest -> latest.stage() == stage.id());
  }

  void start(Run run, Next.Run next) {
    journal.put(state.get(Work.class, run.id()).without((name, _) -> next.spent().contains(name)));
    StagePlan plan = next.stage();
    long askedBytes = run.submission.request().quotaBytes();
    long quotaBytes = askedBytes > 0 ? askedBytes : Quota.usualBytes(plan, state.all(Member.class));
    List<Table> inputs = plan.inputs().stream().map(Stages::withoutSample).toList();
    journal.put(
        new Stage(
            run.id(),
            journal.issueTables(plan.stores().size()),
            run.analyst(),
            new StagePlan(plan.title(), inputs, plan.stores(), plan.pipelines()),
            quotaBytes,
            journal.millis(),
            List.of(Rewind.start(state.epoch().number())),
            Optional.empty()));
  }

  void rewind(Stage stage, Rewind rewind) {
    if (stage.rewinds().getLast().epoch() < rewind.epoch()) {
      journal.put(stage.withRewind(rewind));
    }
  }

  void seal(Run run, Stage stage, Map<Integer, Decisions.Written> written, Set<Fault> faults) {
    Work work = state.get(Work.class, run.id());
    Map<String, Long> tables = new TreeMap<>(work.tables());
    for (int index = 0; index < stage.plan().stores().size(); index++) {
      Optional<Seal> seal = stage.plan().stores().get(index).seal();
      if (seal.isEmpty()) {
        continue;
      }
      long table = stage.id() + index;
      commit(stage, index, table, Objects.requireNonNull(written.get(index)));
      if (seal.get().role() instanceof Seal.Kept kept) {
        journal.put(new Kept(seal.get().name(), table, kept.sources()));
      } else {
        tables.put(seal.get().name(), table);
      }
    }
    Set<Fault> all = new LinkedHashSet<>(work.faults());
    all.addAll(faults);
    journal.put(new Work(run.id(), tables, all, work.hubs()));
    end(run, stage, true);
  }

  /**
   * Commits a store's table, as its latest showing if it is an output's. If a part's holders have
   * changed since it was written, every node is asked again what it has.
   */
  void commit(Stage stage, int index, long table, Decisions.Written written) {
    Store store = stage.plan().stores().get(index);
    Seal seal = store.seal().orElseThrow();

    boolean isGathered = store.mayBeGathered() && written.parts().size() == 1;
    Route route = isGathered ? new Route.Anywhere() : store.route();
    journal.putTable(
        new Table(table, store.sealedTypes(), route, seal.key(), written.statistics()),
        written.parts().stream().map(Decisions.Durable::part).toList());
    Showing showing = state.get(Showing.class, stage.query());
    // A sealed preview was not merged with its snapshots, and may be behind them.
    boolean isSealedPreview = seal.role() instanceof Seal.Preview && table == stage.id() + index;
    if (seal.role() instanceof Seal.Shown shown
        && !(isSealedPreview && showing.latest().containsKey(shown.relation()))) {
      journal.put(showing.with(shown.relation(), new Showing.Latest(table, stage.id())));
    }
    if (!written.parts().stream()
        .allMatch(durable -> state.roster().isWherePlaced(durable.part(), durable.holders()))) {
      journal.put(state.epoch().nextAudit());
    }
  }

  void end(Run run, Stage stage, boolean sealed) {
    histories.stageEnded(run, stage, sealed);
    journal.remove(stage);
  }

  /** The table as those need it who do not plan: they are spared up to a megabyte. */
  static Table withoutSample(Table table) {
    Statistics full = table.statistics();
    Statistics brief = new Statistics(full.rows(), full.digest(), List.of(), List.of());
    return new Table(table.id(), table.types(), table.route(), table.key(), brief);
  }
}
