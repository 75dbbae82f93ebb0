package org.accrete.verification.simulator.flaws;

import static org.accrete.verification.simulator.flaws.Catcher.drill;
import static org.accrete.verification.simulator.flaws.Catcher.transcript;
import static org.accrete.verification.simulator.flaws.SourceEdit.edit;

import java.util.List;
import org.accrete.verification.simulator.drills.Drill;

/** Flaws in {@code storage}, and in the tables and memory of {@code core}. */
final class StorageFlaws {
  static final List<Flaw> ALL =
      List.of(
          new Flaw(
              "PARTS_ARE_NOT_SYNCED",
              drill("BLACKOUT_AFTER_A_LOAD"),
              edit("PartFiles", "monitor.sync(name(part));", "")),
          new Flaw(
              "NOTHING_IS_WRITTEN_BACK",
              drill("BLACKOUT"),
              edit("StorageAgent", "backgroundSync.advance();", "")),
          new Flaw(
              "DAMAGED_BLOCKS_ARE_READ",
              transcript("input-damaged-while-it-is-read"),
              edit("LineReader", "throw new CorruptBlock(part, firstLine * LINE_BYTES);", "")),
          new Flaw(
              "A_STAND_INS_COPY_GOES_TOO_SOON",
              drill("STAND_INS_FOR_AN_ANSWER"),
              edit("ReplicaGc", "confirmers.containsAll(replicas)", "confirmers.size() > 1")),
          new Flaw(
              "STAND_INS_IGNORE_RACKS",
              drill("STAND_INS_FOR_AN_ANSWER"),
              edit("StandInChooser", "!sharesLabel(racks, node, others)", "true")),
          new Flaw(
              "NOBODY_LAGS",
              drill("STAND_INS_FOR_A_LOAD"),
              edit("PartUpload", "|| !replica.lags", "|| true")),
          // This one was made.
          new Flaw(
              "DAMAGED_SPILLS_ARE_READ",
              new Catcher.Apart(Drill.named("ROT_IN_SPILLS").seeded(1)),
              edit(
                  "LineChecksums",
                  "(int) (word >>> shiftOf(line * Integer.BYTES)) != sum",
                  "false")),
          // The same, with a catcher that a slow machine cannot satisfy.
          new Flaw(
              "A_FLIPPED_BIT_IN_A_BLOCK_IS_READ",
              Catcher.test("MemoryBlockTest", "noWayOfReadingPassesAFlippedBit"),
              edit(
                  "LineChecksums",
                  "(int) (word >>> shiftOf(line * Integer.BYTES)) != sum",
                  "false")));

  private StorageFlaws() {}
}
