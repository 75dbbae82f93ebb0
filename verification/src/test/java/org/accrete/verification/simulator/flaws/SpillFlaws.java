package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;

/** Flaws in stores that flush their facts as runs. */
final class SpillFlaws {
  private static final Catcher CRASHES = drill("CRASHES_WHILE_STORES_FLUSH");

  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "REWINDS_SPARE_FLUSHED_FACTS",
              CRASHES,
              edit("SpilledRun", "point >= scan.validUpTo()", "true")),
          new Flaw(
              "FLUSH_WITHIN_A_CHECKPOINT",
              CRASHES,
              edit("FlushScheduler", "!owned.checkpointSender.isWritingSections()", "true")),
          new Flaw(
              "COMPACTION_DROPS_PENDING_FACTS",
              CRASHES,
              edit("LiveFacts", "isLive ? 1 : 0", "isVoid ? 0 : 1")),
          // This one was made: new facts took the places of some that only restored partitions
          // needed.
          new Flaw(
              "NEW_FACTS_FIRE_ONLY_FOR_THE_RESTORED",
              drill("FULL_DISK_WHILE_STORES_FLUSH"),
              edit(
                  "SequentialPending",
                  "knownAhead - position, 0, rows",
                  "knownAhead - position, 0, Integer.MAX_VALUE")),
          new Flaw(
              "AN_IMAGE_IS_LOADED_IN_PART",
              drill("RUN_OF_CRASHES_WITH_SPILLED_STATE"),
              edit("CheckpointRestorer", "isLoading && loadRuns()", "false")),
          new Flaw(
              "CACHED_SLOTS_ARE_NOT_SEALED",
              Catcher.test("SlotCacheTest", "spilledSlotsReadAsThoseInMemoryDo"),
              edit("FactSlots", "cache.writeBackAll();", "")),
          // This one was made.
          new Flaw(
              "AN_IMAGES_FACTS_ARE_NOT_QUEUED",
              Catcher.test(
                  "IndexedFactsTest", "factsThatArePendingInAnImageFireThoughNoSectionFollows"),
              edit("KeyedStore", "firingQueue.noteRestoredStamps();", "")),
          // This one was made.
          new Flaw(
              "A_FLUSH_STAMPS_AN_IMPROVED_FACT",
              Catcher.test(
                  "SpillingStoreTest", "aFactThatImprovesWhileItFiresAndIsThenFlushedFiresAgain"),
              edit("FiringQueue", "takenCount = kept;", "")));

  private SpillFlaws() {}
}
