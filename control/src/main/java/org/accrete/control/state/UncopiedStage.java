package org.accrete.control.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Tag;

/**
 * A stage whose intermediate tables and indexes are protected by its plan, and not by copies: only
 * a partition's owner keeps them, and a part that is lost is made again. The entry lasts until the
 * tables are gone or have their copies.
 *
 * @param id the stage's, and that of its first store's table
 * @param costMillis how long the stage took, or {@link #RUNNING}
 * @param copying whether the tables are to have their copies after all
 * @param rebuild the stage that is making lost parts again
 * @param lostParts the parts that it makes
 */
@Tag(60)
public record UncopiedStage(
    @Tag(1) long id,
    @Tag(value = 2, buildSpecific = true) StagePlan plan,
    @Tag(3) long costMillis,
    @Tag(4) boolean copying,
    @Tag(5) Optional<RunningStage> rebuild,
    @Tag(6) List<Part> lostParts,
    @Tag(7) List<Long> inputs,
    @Tag(8) List<Long> tables)
    implements CatalogueEntry {
  public static final long RUNNING = -1;

  public static UncopiedStage of(RunningStage stage, List<Long> tables) {
    return new UncopiedStage(
        stage.id(),
        stage.plan(),
        RUNNING,
        false,
        Optional.empty(),
        List.of(),
        stage.inputs(),
        tables);
  }

  /** The stages whose tables unfinished queries may still read, and all that those depend on. */
  public static List<UncopiedStage> inUse(Catalogue state) {
    if (state.count(UncopiedStage.class) == 0) {
      return List.of();
    }
    List<Long> held = new ArrayList<>();
    state.all(SealedWork.class).forEach(work -> held.addAll(work.heldTables()));
    state.all(RunningStage.class).forEach(stage -> held.addAll(stage.inputs()));
    return lineageOf(held, state.all(UncopiedStage.class));
  }

  /**
   * Those of the stages that made the tables, that made their inputs, and so on, newest first.
   *
   * @param stages oldest first
   */
  public static List<UncopiedStage> lineageOf(Collection<Long> tables, List<UncopiedStage> stages) {
    Set<Long> needed = new HashSet<>(tables);
    List<UncopiedStage> lineage = new ArrayList<>();
    for (UncopiedStage stage : stages.reversed()) {
      if (!Collections.disjoint(needed, stage.tables)) {
        lineage.add(stage);
        needed.addAll(stage.inputs);
      }
    }
    return lineage;
  }

  public boolean isSealed() {
    return costMillis != RUNNING;
  }

  public UncopiedStage sealedAfter(long millis) {
    return new UncopiedStage(id, plan, millis, copying, rebuild, lostParts, inputs, tables);
  }

  public UncopiedStage withCopying() {
    return new UncopiedStage(id, plan, costMillis, true, rebuild, lostParts, inputs, tables);
  }

  public UncopiedStage withRebuild(RunningStage stage, List<Part> parts) {
    return new UncopiedStage(
        id, plan, costMillis, copying, Optional.of(stage), parts, inputs, tables);
  }

  public UncopiedStage withoutRebuild() {
    return new UncopiedStage(
        id, plan, costMillis, copying, Optional.empty(), List.of(), inputs, tables);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.UNCOPIED_STAGE, id);
  }
}
