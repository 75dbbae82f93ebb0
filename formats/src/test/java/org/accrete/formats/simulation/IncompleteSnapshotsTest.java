package org.accrete.formats.simulation;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.formats.simulation.ToySimulation.Code;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots that would give haloes too few particles, or the wrong ones. */
class IncompleteSnapshotsTest {
  @TempDir Path folder;

  @Test
  void everyTypeThatIsLoadedNeedsItsGroups() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1)
        .add(0, 9, 9)
        .writeChanged(1, type -> type.remove("FOFGroupIDs"));
    assertRefused("no PartType1/FOFGroupIDs");
    assertRefused("no PartType1/FOFGroupIDs", 1, 4);
    assertTrue(read(List.of(), 0, 4).contains("member"));
  }

  @Test
  void aTypeThatSwiftDidNotWriteMustBeLeftOut() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1)
        .withoutStars()
        .with("Header/TotalNumberOfParticles", new long[] {9, 9, 0, 0, 9, 0})
        .add(0, 9, 9);
    assertRefused("written without PartType4");
    assertRefused("written without PartType4", 1, 4);
    assertTrue(read(List.of(), 0, 1).contains("member"));
  }

  @Test
  void unwrittenIdsAreRefusedInGroupOrderToo() throws IOException {
    new ToySimulation(folder, Code.GADGET4_GROUPS_ONLY, 0, 1)
        .add(0, 9, 9)
        .writeChanged(
            1,
            type -> Collections.fill(secondHalf(type.getOrDefault("ParticleIDs", List.of())), 0L));
    assertRefused("have not been written");
  }

  @Test
  void theOrderOfEverySubhaloIsChecked() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1)
        .add(0, 900, 9)
        .writeChanged(
            4,
            type -> Collections.reverse(secondHalf(type.getOrDefault("ParticleIDs", List.of()))));
    assertRefused("does not find its most bound particle");
  }

  /** Of so many groups, only those in even rows are counted one by one. */
  @Test
  void theSizeOfEveryGroupIsChecked() throws IOException {
    ToySimulation toy =
        new ToySimulation(folder, Code.SWIFT, 0, 1).withoutStars().add(0, 33_000, 3);
    assertTrue(read(List.of()).contains("catalogue"));
    Set<Object> inOddRows = Set.of(999L, 997L, 995L, 993L);
    toy.writeChanged(
        1,
        type ->
            type.getOrDefault("FOFGroupIDs", List.of())
                .replaceAll(group -> inOddRows.contains(group) ? 991L : group));
    assertRefused("its Sizes are not");
  }

  @Test
  void tracersGiveNoFields() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1)
        .add(0, 0, 9)
        .writeChanged(0, type -> type.put("TracerID", type.remove("ParticleIDs")));
    assertTrue(read(List.of("*")).contains("PartType4_Masses"));
  }

  private static List<Object> secondHalf(List<Object> rows) {
    return rows.subList(rows.size() / 2, rows.size());
  }

  private void assertRefused(String phrase, Integer... types) {
    InputError error = assertThrows(InputError.class, () -> read(List.of(), types));
    assertTrue(error.toString().contains(phrase), error::toString);
  }

  /** The relations that have rows. */
  private Set<String> read(List<String> fields, Integer... types) {
    Set<String> relations = new HashSet<>();
    SimulationSurvey.of(folder, SnapshotList.ALL, List.of(types), fields, null, null, null)
        .open(Optional.empty())
        .orElseThrow()
        .sources()
        .forEach(source -> source.readAll(_ -> relations.add(source.schema().relation())));
    return relations;
  }
}
