package org.accrete.formats.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.formats.simulation.ToySimulation.Code;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which snapshots belong together, and which are fit to load at all. */
class SimulationSurveyTest {
  @TempDir Path folder;

  @Test
  void aListChoosesSnapshotsAndTheRecordKnowsItsGaps() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.GADGET4, 2, 1).with("Parameters/Seed", 7);
    for (int number = 0; number < 7; number++) {
      toy.add(number, 3, 9);
    }
    SimulationRecord run = read("0-1,3, 6");
    assertEquals(List.of(0, 1, 3, 6), numbers(run));
    assertEquals("2,4-5", run.gaps().toString());
    assertEquals(
        List.of("GADGET-4", 1000.0, true, "7"),
        List.of(
            run.code(), run.boxSize(), run.subhaloes(), run.parameters().getOrDefault("Seed", "")));
    assertRefused("none of the snapshots 9 to 9", () -> read("0-1,9"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,", "3-1", "1-2-3", "-1", "a"})
  void anythingElseIsNotAList(String text) {
    assertRefused("such as 0-52,54", () -> SnapshotList.parse(text));
  }

  @ParameterizedTest
  @CsvSource({
    "Header/BoxSize, 500, its box size is 500.0",
    "Parameters/Omega0, 0.25, its Omega0 is 0.25",
    "Parameters/UnitMass_in_g, 2e40, its UnitMass_in_g is 2E+40",
    "Header/Time, 0.001, 'its scale factor, 0.001, is out of order'"
  })
  void aSnapshotOfAnotherRunIsRefusedInALoadOrInAnAppend(
      String attribute, double value, String words) throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).with("Parameters/Omega0", 0.3);
    toy.with("Parameters/UnitMass_in_g", 2e43)
        .add(0, 9, 9)
        .add(1, 9, 9)
        .with(attribute, value)
        .add(2, 9, 9);
    assertRefused(words, () -> read("0-2"));
    SimulationRecord loaded = read("0-1");
    Files.delete(folder.resolve("snap_000.hdf5"));
    Files.delete(folder.resolve("snap_001.hdf5"));
    assertRefused(words, () -> append(loaded));
  }

  @Test
  void aRunThatHasKeptItsDarkMatterTakesNoOtherNumberOfIt() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9).add(1, 20, 9).add(2, 30, 9);
    assertRefused("its number of dark-matter particles", () -> append(read("0")));
    assertEquals(List.of(0, 1, 2), numbers(append(read("0-1")).orElseThrow()));
  }

  @ParameterizedTest
  @EnumSource
  void aLoadedSnapshotMayBeDamagedButNotRewritten(Code code) throws IOException {
    new ToySimulation(folder, code, 0, 1).add(0, 9, 9).add(1, 9, 9);
    SimulationRecord loaded = read("0-1");
    assertEquals(Optional.empty(), append(loaded));
    new ToySimulation(folder, code, 0, 2).add(1, 9, 9);
    assertRefused("snapshot 1: it has been rewritten", () -> append(loaded));
    Path second =
        SimulationFolder.find(folder, SnapshotSelection.ALL, _ -> {}).getLast().paths().getFirst();
    Files.writeString(second, "damaged");
    assertEquals(Optional.empty(), append(loaded));
  }

  @Test
  void aRewriteThatKeepsEveryCountIsNoticed() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9);
    SimulationRecord loaded = read("0");
    toy.writeUnordered("snap_000");
    assertRefused("it has other particles", () -> append(loaded));
  }

  @ParameterizedTest
  @CsvSource({
    "Header/OutputType, SubSampled, it is a subsample",
    "Parameters/Snapshots:invoke_fof, 0, were not made for this snapshot"
  })
  void swiftsOwnWordThatItsGroupsAreNotWholeIsTaken(String attribute, String value, String words)
      throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1).with(attribute, value).add(0, 9, 9);
    assertRefused(words, () -> read("0"));
  }

  @Test
  void swiftsCatalogueMustCountItsParticles() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.SWIFT, 0, 1).add(0, 9, 9);
    assertEquals(List.of(0), numbers(read("0")));
    toy.renumberGroups();
    assertRefused("its Sizes gives group", () -> read("0"));
  }

  @ParameterizedTest
  @EnumSource
  void anotherRunWithEqualParametersIsRefusedThoughNoLoadedSnapshotIsBesideIt(Code code)
      throws IOException {
    // With one seed, a snapshot begins with the groups of the one before.
    new ToySimulation(folder, code, 0, 1).add(1, 80, 20);
    new ToySimulation(folder, code, 0, 1).add(2, 90, 20);
    SimulationRecord loaded = read("1-2");
    folder = folder.resolve("later");
    new ToySimulation(folder, code, 0, 1).add(3, 99, 20);
    assertEquals(List.of(1, 2, 3), numbers(append(loaded).orElseThrow()));
    new ToySimulation(folder, code, 0, 1).withScatteredIds().add(3, 99, 20);
    assertRefused("another run", () -> append(loaded));
    folder = folder.resolveSibling("earlier");
    new ToySimulation(folder, code, 0, 1).withScatteredIds().add(0, 70, 20);
    assertRefused("another run: it comes before", () -> append(loaded));
  }

  @ParameterizedTest
  @EnumSource
  void soIsARunFromTheSameInitialConditions(Code code) throws IOException {
    new ToySimulation(folder, code, 0, 1).with("Parameters/Wind", 1).add(0, 70, 20);
    new ToySimulation(folder, code, 0, 1).with("Parameters/Wind", 1).add(1, 80, 20);
    SimulationRecord loaded = read("0-1");
    folder = folder.resolve("elsewhere");
    new ToySimulation(folder, code, 0, 1).with("Parameters/Wind", 1).add(2, 90, 20);
    assertEquals(List.of(0, 1, 2), numbers(append(loaded).orElseThrow()));
    new ToySimulation(folder, code, 0, 1).with("Parameters/Wind", 2).add(2, 90, 20);
    assertRefused("other parameters", () -> append(loaded));
    assertEquals(List.of(0, 1, 2), numbers(append(loaded, true).orElseThrow()));
    new ToySimulation(folder, code, 0, 1).withScatteredIds().add(2, 90, 20);
    assertRefused("scattered", () -> append(loaded, true));
  }

  @Test
  void soIsOneInAnotherFolderWhoseHaloesAreTooFewToTell() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9).add(1, 20, 9);
    SimulationRecord loaded = read("0-1");
    folder = folder.resolve("elsewhere");
    new ToySimulation(folder, Code.AREPO, 0, 2).add(2, 9, 9);
    assertRefused("cannot be matched", () -> append(loaded));
    SimulationRecord stated = append(loaded, true).orElseThrow();
    Files.delete(folder.resolve("snap_002.hdf5"));
    new ToySimulation(folder, Code.AREPO, 0, 2).add(3, 9, 9);
    assertEquals(List.of(0, 1, 2, 3), numbers(append(stated).orElseThrow()));
  }

  @Test
  void soIsOneThatBeginsAgainInTheEmptiedFolder() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(5, 80, 20);
    SimulationRecord loaded = read("5");
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 80, 20);
    assertEquals(List.of(0, 5), numbers(append(loaded).orElseThrow()));
    Files.delete(folder.resolve("snap_005.hdf5"));
    assertRefused("it comes before", () -> append(loaded));
  }

  @Test
  void aRunThatDeletesItsSnapshotsAndChangesItsParametersNeedsNoWord() throws IOException {
    new ToySimulation(folder.resolve("output"), Code.AREPO, 0, 1).add(0, 9, 9);
    SimulationRecord loaded = read("0");
    folder = folder.resolve("output");
    Files.delete(folder.resolve("snap_000.hdf5"));
    new ToySimulation(folder, Code.AREPO, 0, 1).with("Parameters/TimeLimitCPU", 60).add(1, 9, 9);
    assertEquals(List.of(0, 1), numbers(append(loaded).orElseThrow()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gadget4/output", "swift"})
  void aRealRunKeepsItsSettings(String name) {
    Path run = realRun(name);
    List<SnapshotFiles> all = SimulationFolder.find(run, SnapshotSelection.ALL, _ -> {});
    assertEquals(1, all.stream().map(each -> SameRunCheck.sourceOf(run, each)).distinct().count());
  }

  /** These files could be those of the daily append of a run that has hardly any haloes. */
  @Test
  void soIsAnotherRunWithFewParticles() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9).add(1, 20, 9);
    SimulationRecord loaded = read("0-1");
    Files.delete(folder.resolve("snap_000.hdf5"));
    Files.delete(folder.resolve("snap_001.hdf5"));
    new ToySimulation(folder, Code.AREPO, 0, 2).add(2, 9, 9);
    ExpectedFailure.of(
        "run-with-equal-parameters.md",
        "nothing was thrown",
        () -> assertRefused("another run", () -> append(loaded)));
  }

  @Test
  void thePositionsOfEveryGroupAreChecked() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.GADGET4_GROUPS_ONLY, 0, 1).add(0, 400, 9);
    read("0");
    toy.writeCatalogueChanged(
        "Group",
        table -> Collections.reverse(table.getOrDefault("GroupPos", List.of()).subList(350, 400)));
    assertRefused("do not lie at their groups", () -> read("0"));
  }

  @Test
  void aCatalogueWhoseMassesAreHalfWrittenIsRefused() throws IOException {
    new ToySimulation(folder, Code.GADGET4_GROUPS_ONLY, 0, 1)
        .add(0, 20, 9)
        .writeCatalogueChanged(
            "Group",
            table ->
                Collections.fill(table.getOrDefault("GroupMass", List.of()).subList(10, 20), 0f));
    assertRefused("has not been written", () -> read("0"));
  }

  @ParameterizedTest
  @CsvSource({"gadget4/output, 24", "swift, 8"})
  void aRealRunIsRecognisedAcrossAnyGap(String name, int snapshots) {
    Path run = realRun(name);
    List<GroupedParticles> all =
        SimulationFolder.find(run, SnapshotSelection.ALL, _ -> {}).stream()
            .map(SnapshotFiles::groupedParticles)
            .toList();
    assertEquals(128, all.getLast().drawPairs().length, 8);
    for (int earlier = 0; earlier < snapshots; earlier++) {
      long[] pairs = all.get(earlier).drawPairs();
      for (int later = earlier + 1; pairs.length > 0 && later < snapshots; later++) {
        assertEquals(
            Optional.of(true), all.get(later).keepTogether(pairs), earlier + " to " + later);
      }
    }
    // The same box, shifted by half its side, stands for another run.
    long[] shifted =
        LongStream.of(all.get(snapshots / 2).drawPairs())
            .map(id -> (id + 16_912) % 32_768 + 1)
            .toArray();
    assertEquals(Optional.of(false), all.get(snapshots / 2 + 1).keepTogether(shifted));
  }

  @Test
  void theFirstSmallHaloesMayVanish() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 8, 9);
    new ToySimulation(folder, Code.AREPO, 0, 1).add(1, 9, 9).add(2, 30, 9);
    assertEquals(List.of(0, 1, 2), numbers(append(read("0-1")).orElseThrow()));
  }

  @Test
  void aRunThatOnceLostItsHaloesIsCheckedAgainWhenItKeepsThem() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).withScatteredIds().add(0, 70, 9);
    new ToySimulation(folder, Code.AREPO, 0, 1).add(1, 80, 9);
    new ToySimulation(folder, Code.AREPO, 0, 1).add(2, 90, 9);
    SimulationRecord loaded = append(read("0-1")).orElseThrow();
    new ToySimulation(folder, Code.AREPO, 0, 1).withScatteredIds().add(3, 99, 9);
    assertRefused("another run", () -> append(loaded));
  }

  private static Path realRun(String name) {
    Path run = Path.of(System.getenv().getOrDefault("ACCRETE_TEST_DATA", "/nonexistent"), name);
    Assumptions.assumeTrue(Files.isDirectory(run), "needs " + name + " in ACCRETE_TEST_DATA");
    return run;
  }

  /** Reads every row, and returns the record. */
  private SimulationRecord read(String snapshots) {
    SimulationSurvey.Rows rows =
        SimulationSurvey.of(folder, SnapshotList.parse(snapshots), null, null, null, null, null)
            .open(Optional.empty())
            .orElseThrow();
    rows.sources().forEach(source -> source.readAll(_ -> {}));
    return rows.simulation().added();
  }

  private Optional<SimulationRecord> append(SimulationRecord loaded) {
    return append(loaded, false);
  }

  private Optional<SimulationRecord> append(SimulationRecord loaded, boolean isSameRun) {
    return SimulationSurvey.of(folder, SnapshotList.ALL, null, null, numbers(loaded), loaded, null)
        .statingSameRun(isSameRun)
        .open(Optional.empty())
        .map(rows -> rows.simulation().extend(loaded));
  }

  private static List<Integer> numbers(SimulationRecord run) {
    return run.snapshots().stream().map(SnapshotHeader::number).toList();
  }

  private static void assertRefused(String words, Executable load) {
    String message = String.valueOf(assertThrows(InputError.class, load).getMessage());
    assertTrue(message.contains(words), message);
  }
}
