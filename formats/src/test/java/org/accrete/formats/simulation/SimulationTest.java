package org.accrete.formats.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.formats.TestInputs;
import org.accrete.formats.simulation.ToySimulation.Code;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void everyLayoutGivesItsRowsHoweverItIsCut(Code code) throws IOException {
    for (int chunks : List.of(0, 1, 3, 12)) {
      Path run = folder.resolve("run" + chunks);
      ToySimulation toy =
          new ToySimulation(run.resolve("output"), code, chunks, chunks)
              .add(0, 0, 9)
              .add(1, 3, 9)
              .add(2, 40, 9);
      assertEquals(toy.expected, read(run, SnapshotSelection.ALL));
    }
  }

  @Test
  void ranksRunOnFromOneSplitToTheNext() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 5, 1).add(99, 5, 30_000);
    assertTrue(open(folder, SnapshotSelection.ALL).getFirst().splits() > 3);
    assertTrue(toy.expected.equals(read(folder, SnapshotSelection.ALL)));
  }

  @Test
  void onlyWhatIsSelectedIsOpened() throws IOException {
    new ToySimulation(folder, Code.AREPO, 2, 1).add(0, 9, 9).add(1, 9, 9).add(2, 9, 9).add(3, 9, 9);
    Files.writeString(folder.resolve("snapdir_000/snap_000.0.hdf5"), "damaged");
    Files.writeString(folder.resolve("groups_002/subhalo_desc_002.0.hdf5"), "not needed");
    Files.writeString(
        folder.resolve("snapdir_002/snap-prevmostboundonly_002.0.hdf5"), "not needed");
    Map<String, Set<String>> darkMatter =
        read(folder, new SnapshotSelection(SnapshotList.between(1, 2), Set.of(1), List.of(1)));
    assertEquals(
        Set.of("catalogue", "member", "ranked", "scale", "stellar", "velocity"),
        darkMatter.keySet());
    assertEquals(Set.of("2|0.0234375"), darkMatter.get("scale"));
    assertEquals(
        Map.of(),
        read(folder, new SnapshotSelection(SnapshotList.between(1, 1), Set.of(1), List.of())));
    assertFails(selecting("7-9"), "It has 0 to 3");
    assertFails(selecting("1", 6), "only the types [0, 1, 4]");
  }

  @ParameterizedTest
  @EnumSource
  void anyChunkThatIsMissingOrCutShortIsNamed(Code code) throws IOException {
    new ToySimulation(folder, code, 3, 1).add(0, 0, 9).add(1, 2, 9);
    for (Path file : files()) {
      byte[] whole = Files.readAllBytes(file);
      Files.delete(file);
      assertFails(SnapshotSelection.ALL, file + ": this chunk is missing");
      for (int length : List.of(0, whole.length / 2, whole.length - 1)) {
        Files.write(file, Arrays.copyOf(whole, length));
        assertFails(SnapshotSelection.ALL, file + ": ");
      }
      Files.write(file, whole);
    }
  }

  @Test
  void filesThatDoNotBelongTogetherAreRefused(@TempDir Path other) throws IOException {
    new ToySimulation(folder, Code.GADGET4, 2, 1).add(0, 30, 90).add(1, 30, 90);
    new ToySimulation(other, Code.GADGET4, 2, 2).add(0, 3, 9).add(1, 3, 9);
    String chunk = "snapdir_001/snapshot_001.";
    replace(chunk + "1.hdf5", other.resolve(chunk + "1.hdf5"));
    assertFails(SnapshotSelection.ALL, "but the 2 chunks have");
    replace(chunk + "0.hdf5", other.resolve(chunk + "0.hdf5"));
    assertFails(SnapshotSelection.ALL, "beyond the last one of the snapshot");
    replace(chunk + "1.hdf5", other.resolve("snapdir_000/snapshot_000.1.hdf5"));
    assertFails(SnapshotSelection.ALL, "from another output");
    replace(chunk + "0.hdf5", other.resolve("snapdir_000/snapshot_000.0.hdf5"));
    assertFails(SnapshotSelection.ALL, "of another time");
    Files.move(folder.resolve("groups_001"), other.resolve("moved"));
    assertFails(SnapshotSelection.ALL, "snapshot 1 is missing its group catalogue");
  }

  @Test
  void stellarMassesDoNotDependOnTheTypesThatAreLoaded() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9);
    assertEquals(toy.expected.get("stellar"), read(folder, selecting("0", 1)).get("stellar"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void aTypeThatIsNotLoadedNeedNotHaveBeenDownloaded(int missing) throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 2, 1).add(0, 9, 9);
    SnapshotSelection darkMatter = selecting("0", 1);
    Map<String, Set<String>> whole = read(folder, darkMatter);
    toy.writeWithout(missing, "snap_000");
    assertEquals(whole, read(folder, darkMatter));
    assertFails(SnapshotSelection.ALL, "it has no PartType" + missing);
  }

  @Test
  void aRunThatHasYetToFormItsStarsIsNotTakenToHaveNone() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).withoutStars().add(0, 9, 9);
    assertEquals(Set.of(), read(folder, SnapshotSelection.ALL).getOrDefault("stellar", Set.of()));
    toy.writeChanged(0, gas -> gas.put("StarFormationRate", gas.get("ParticleIDs")));
    assertEquals(toy.expected.get("stellar"), read(folder, SnapshotSelection.ALL).get("stellar"));

    // GADGET-4 can be built with fewer types.
    toy.writeCatalogueChanged(
        "Subhalo",
        haloes -> haloes.getOrDefault("SubhaloMassType", List.of()).replaceAll(_ -> new double[3]));
    assertEquals(Set.of(), read(folder, SnapshotSelection.ALL).getOrDefault("stellar", Set.of()));
  }

  @Test
  void aRunWhoseStellarMassesAreUnknownIsNotTakenToHaveNoStars() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1).add(0, 9, 9);
    assertTrue(
        open(folder, SnapshotSelection.ALL).stream()
            .noneMatch(source -> source.schema().equals(SimulationRelations.STELLAR)));
  }

  @ParameterizedTest
  @CsvSource({"Masses, star", "GFM_StellarFormationTime, star", "SubhaloMassType, stellar"})
  void massesThatASnapshotLacksAreNotMadeUp(String dataset, String relation) throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9).add(1, 9, 9);
    toy.strip(dataset, 1);
    assertFalse(relations(SnapshotSelection.ALL).contains(relation));
    toy.expected.remove(relation);
    assertEquals(toy.expected, read(folder, SnapshotSelection.ALL));
  }

  @Test
  void anAppendLeavesNoRelationWithOnlySomeSnapshots() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1).add(1, 9, 9);
    assertEquals(List.of("catalogue", "scale"), appended("catalogue", "scale", "stellar"));
    InputError late = assertThrows(InputError.class, () -> appended("member", "scale"));
    assertTrue(String.valueOf(late.getMessage()).contains("has no catalogue"));
    Files.delete(folder.resolve("fof_0001.hdf5"));
    InputError error = assertThrows(InputError.class, () -> appended("scale", "catalogue"));
    assertTrue(String.valueOf(error.getMessage()).contains("cannot give catalogue"));
  }

  @Test
  void anAppendMustChooseTheSameParticleTypes() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(1, 9, 9);
    SimulationRecord some = load(ofTypes(4, 1)).added();
    assertEquals(some, load(ofTypes(1, 4, 4)).extend(some));
    assertRefused("--types 1,4", () -> load(ofTypes()).extend(some));
    assertRefused("--types 1,4", () -> load(ofTypes(1)).extend(some));
    SimulationRecord all = load(ofTypes()).added();
    assertRefused("without --types", () -> load(ofTypes(1)).extend(all));
    assertEquals(all, load(ofTypes(0, 1, 4, 5)).extend(all));
  }

  @Test
  void soMustOneToADataSetOfAnEarlierRelease() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(1, 9, 9).add(2, 9, 9);
    Set<String> stored = Set.copyOf(relations(ofTypes(1)));
    Map<Integer, Double> scale = Map.of(0, 1 / 128.0, 1, 2 / 128.0);
    assertRefused("--types", () -> unrecorded(List.of(), scale).addedTo(Optional.empty(), stored));

    SimulationRecord stated = unrecorded(List.of(1), scale).addedTo(Optional.empty(), stored);
    assertEquals(
        List.of(0, 1, 2), stated.snapshots().stream().map(SnapshotHeader::number).toList());
    assertRefused("--types 1", () -> load(ofTypes()).extend(stated));
    assertRefused("its scale factor was 0.5", () -> unrecorded(List.of(1), Map.of(1, 0.5)));
    assertRefused(
        "its haloes are subhaloes",
        () -> unrecorded(List.of(1), scale).addedTo(Optional.empty(), Set.of("member", "scale")));
  }

  @Test
  void anAppendDoesNotMixGroupsWithSubhaloes() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(1, 9, 9);
    SimulationLoad subhaloes = load(ofTypes());
    Files.move(folder.resolve("fof_subhalo_tab_001.hdf5"), folder.resolve("fof_tab_001.hdf5"));
    SimulationLoad groups = load(ofTypes());
    assertRefused("its haloes are friends-of-friends", () -> groups.extend(subhaloes.added()));
    assertRefused("its haloes are subhaloes", () -> subhaloes.extend(groups.added()));
  }

  private SimulationLoad load(SnapshotSelection selection) {
    return surveyOf(folder, selection).open(Optional.empty()).orElseThrow().simulation();
  }

  private SimulationLoad unrecorded(List<Integer> types, Map<Integer, Double> scale) {
    return SimulationSurvey.of(
            folder, SnapshotList.ALL, types, null, List.copyOf(scale.keySet()), null, scale)
        .open(Optional.empty())
        .orElseThrow()
        .simulation();
  }

  private static SnapshotSelection ofTypes(Integer... types) {
    return new SnapshotSelection(SnapshotList.ALL, Set.of(), List.of(types));
  }

  private static SnapshotSelection selecting(String snapshots, Integer... types) {
    return new SnapshotSelection(SnapshotList.parse(snapshots), Set.of(), List.of(types));
  }

  private static void assertRefused(String words, Executable load) {
    String message = String.valueOf(assertThrows(InputError.class, load).getMessage());
    assertTrue(message.contains(words), message);
  }

  private List<String> appended(String... stored) {
    return appended(SnapshotSelection.ALL, stored);
  }

  private List<String> appended(SnapshotSelection selection, String... stored) {
    return appended(selection, Stream.of(stored).collect(Collectors.toMap(name -> name, _ -> 0L)));
  }

  private List<String> appended(SnapshotSelection selection, Map<String, Long> stored) {
    return surveyOf(folder, selection).open(Optional.of(stored)).orElseThrow().sources().stream()
        .map(source -> source.schema().relation())
        .toList();
  }

  @Test
  void theCatalogueKnowsOfStarsThatTheSnapshotLacks() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9);
    toy.writeStarless();
    assertEquals(toy.expected.get("stellar"), read(folder, ofTypes(0, 1)).get("stellar"));
    toy.strip("SubhaloMassType", 1);
    assertFalse(relations(ofTypes(0, 1)).contains("stellar"));
  }

  @Test
  void starsAreNotTakenToBeBornInTheFirstSnapshotThatHoldsThem() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9);
    toy.writeStarless();
    toy.add(1, 9, 9);
    assertFails(SnapshotSelection.ALL, "written without PartType4");
    assertFails(ofTypes(1, 4), "written without PartType4");
    assertTrue(relations(ofTypes(1)).contains("star"));
    assertRefused("written without PartType4", () -> appended("catalogue", "ranked", "star"));
  }

  @ParameterizedTest
  @CsvSource({"AREPO, SubhaloVmax, velocity", "GADGET4_GROUPS_ONLY, GroupPos, position"})
  void aQuantityIsLoadedFromEveryCatalogueOrFromNone(Code code, String dataset, String relation)
      throws IOException {
    ToySimulation toy = new ToySimulation(folder, code, 0, 1);
    toy.add(0, 0, 9).add(1, 9, 9).add(2, 9, 9).strip(dataset, 1);
    SnapshotSelection whole = selecting("0-1");
    SnapshotSelection stripped = selecting("2");
    assertFalse(relations(SnapshotSelection.ALL).contains(relation));
    assertTrue(read(folder, whole).containsKey(relation));
    assertTrue(relations(stripped).contains(relation));

    Map<String, Long> stored = new TreeMap<>();
    relations(whole).forEach(name -> stored.put(name, 0L));
    assertTrue(appended(whole, stored).contains(relation));
    stored.put("catalogue", 9L);
    assertFalse(appended(whole, stored).contains(relation));
    assertTrue(appended(stripped, stored).contains(relation));
    stored.put(relation, 9L);
    assertTrue(appended(whole, stored).contains(relation));
    assertRefused("snapshot 2 cannot give " + relation, () -> appended(stripped, stored));
  }

  @Test
  void groupsAreAppendedBesideTheUsersOwnVelocities() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1).add(1, 9, 9);
    assertTrue(
        appended(SnapshotSelection.ALL, Map.of("catalogue", 9L, "velocity", 9L))
            .contains("catalogue"));
  }

  @Test
  void aRunWithNoStarsHasAnEmptyStellarWhateverIsAskedForOrStripped() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).withoutStars().add(0, 9, 9);
    SnapshotSelection withStars = selecting("0", 1, 4);
    assertFalse(read(folder, withStars).containsKey("stellar"));
    toy.strip("SubhaloMassType", 1);
    assertTrue(relations(withStars).containsAll(List.of("star", "stellar")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Masses", "GFM_StellarFormationTime", "SubhaloMassType", "SubhaloVmax"})
  void aDatasetThatOnlyTheFirstChunkLacksIsMissed(String dataset) throws IOException {
    new ToySimulation(folder, Code.AREPO, 2, 1).add(0, 90, 9).strip(dataset, 1);
    assertFails(SnapshotSelection.ALL, dataset);
  }

  @ParameterizedTest
  @ValueSource(strings = {"snap_reordered_000.hdf5", "snap-groupordered_000.hdf5"})
  void onlyASnapshotInGroupOrderIsRead(String name) throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 9, 9);
    Files.move(folder.resolve("snap_000.hdf5"), folder.resolve(name));
    toy.writeUnordered("snap_000");
    assertEquals(toy.expected, read(folder, SnapshotSelection.ALL));
    Files.delete(folder.resolve(name));
    assertFails(SnapshotSelection.ALL, "does not find its most bound particle");
  }

  @Test
  void withoutMostBoundParticlesTheOrderIsCheckedByPositions() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.GADGET4_GROUPS_ONLY, 0, 1).add(0, 9, 9);
    assertEquals(toy.expected.get("member"), read(folder, SnapshotSelection.ALL).get("member"));

    toy.writeUnordered("snap_000");
    assertFails(SnapshotSelection.ALL, "do not lie at their groups");
  }

  @Test
  void aStrippedSnapshotIsReadOnlyIfItsNameSaysThatItIsOrdered() throws IOException {
    ToySimulation toy =
        new ToySimulation(folder, Code.GADGET4_GROUPS_ONLY, 0, 1).withoutPositions().add(0, 9, 9);
    Path ordered = folder.resolve("snap-groupordered_000.hdf5");
    Files.move(folder.resolve("snap_000.hdf5"), ordered);
    assertEquals(toy.expected, read(folder, SnapshotSelection.ALL));

    Files.delete(ordered);
    toy.writeUnordered("snap_000");
    assertFails(SnapshotSelection.ALL, "nothing shows that it is in group order");
  }

  /** Every one of these subhaloes has some of the type that is missing. */
  @Test
  void mostBoundParticlesShowTheOrderOfADownloadThatLacksAType() throws IOException {
    ToySimulation toy = new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 4, 900);
    SnapshotSelection darkMatter = selecting("0", 1);
    Map<String, Set<String>> whole = read(folder, darkMatter);
    toy.writeWithout(0, "snap_000");
    assertEquals(whole, read(folder, darkMatter));

    toy.writeUnordered("snap_000");
    assertFails(darkMatter, "nothing shows that it is in group order");
  }

  @ParameterizedTest
  @CsvSource({"run_1, run_2", "., output"})
  void twoRunsAreNeverMixed(String first, String second) throws IOException {
    new ToySimulation(folder.resolve(first), Code.AREPO, 0, 1).add(0, 9, 9);
    new ToySimulation(folder.resolve(second), Code.AREPO, 0, 2).add(1, 9, 9);
    assertFails(SnapshotSelection.ALL, "only one run");
  }

  @Test
  void particlesThatAreNotYetWrittenAreNotLoaded() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 0, 1).add(0, 9, 9).writeUnfinished();
    assertFails(SnapshotSelection.ALL, "have not been written");
  }

  @Test
  void aBrokenLinkToASnapshotIsNamed() throws IOException {
    new ToySimulation(folder, Code.SWIFT, 2, 1).add(0, 9, 9);
    Files.createSymbolicLink(folder.resolve("snapdir_0001"), Path.of("unmounted"));
    assertFails(SnapshotSelection.ALL, "snapdir_0001: this is a link to nothing");
  }

  @Test
  void theSnapshotsOfALargeLoadAreCutIntoFewerSplits() throws IOException {
    new ToySimulation(folder, Code.AREPO, 0, 1).add(0, 5, 30_000);
    int alone = open(folder, SnapshotSelection.ALL).getFirst().splits();
    for (int number = 1; number < 300; number++) {
      for (String base : List.of("snap", "fof_subhalo_tab")) {
        Files.createLink(
            folder.resolve("%s_%03d.hdf5".formatted(base, number)),
            folder.resolve(base + "_000.hdf5"));
      }
    }
    assertTrue(open(folder, SnapshotSelection.ALL).getFirst().splits() < 300 * alone);
  }

  @Test
  void aFolderWithNoSimulationSaysWhatIsLookedFor() {
    assertFails(SnapshotSelection.ALL, "no snapshots of GADGET-4, AREPO or SWIFT");
  }

  /** The figures were counted in the files with h5py. */
  @ParameterizedTest
  @CsvSource({"gadget4, 24, 1360, 176916, 3019707910", "swift, 8, 466, 70369, 1195643791"})
  void realOutput(String run, int snapshots, int haloes, int members, long sumOfIds) {
    String data = System.getenv().getOrDefault("ACCRETE_TEST_DATA", "");
    assumeTrue(!data.isEmpty(), "tests of real data: name its folder in ACCRETE_TEST_DATA");
    Map<String, Set<String>> rows = read(Path.of(data, run), SnapshotSelection.ALL);
    assertEquals(snapshots, column(rows, "scale", 0).count());
    assertEquals(haloes, column(rows, "position", 0).count());
    assertEquals(members, column(rows, "catalogue", 2).sum());
    assertEquals(members, column(rows, "member", 0).count());
    assertEquals(sumOfIds, column(rows, "member", 0).sum());
    assertArrayEquals(
        column(rows, "catalogue", 0).sorted().toArray(),
        column(rows, "member", 2).distinct().sorted().toArray());
  }

  private static LongStream column(Map<String, Set<String>> rows, String relation, int column) {
    return rows.getOrDefault(relation, Set.of()).stream()
        .mapToLong(row -> Long.parseLong(row.split("\\|", -1)[column]));
  }

  private List<String> relations(SnapshotSelection selection) {
    return open(folder, selection).stream().map(source -> source.schema().relation()).toList();
  }

  private void replace(String name, Path source) throws IOException {
    Files.copy(source, folder.resolve(name), StandardCopyOption.REPLACE_EXISTING);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }

  private void assertFails(SnapshotSelection selection, String phrase) {
    InputError error = assertThrows(InputError.class, () -> read(folder, selection), phrase);
    assertTrue(String.valueOf(error.getMessage()).contains(phrase), error::getMessage);
  }

  private static List<RowSource> open(Path run, SnapshotSelection selection) {
    return surveyOf(run, selection)
        .open(Optional.empty())
        .map(SimulationSurvey.Rows::sources)
        .orElse(List.of());
  }

  private static SimulationSurvey surveyOf(Path run, SnapshotSelection selection) {
    return new SimulationSurvey(run, selection, List.of(), Optional.empty(), Map.of(), false);
  }

  /** The relations that have rows. No row may come twice. */
  private static Map<String, Set<String>> read(Path run, SnapshotSelection selection) {
    Map<String, Set<String>> relations = new TreeMap<>();
    for (RowSource source : open(run, selection)) {
      source.readAll(block -> {
        Set<String> rows =
            relations.computeIfAbsent(source.schema().relation(), _ -> new HashSet<>());
        TestInputs.print(block).forEach(row -> assertTrue(rows.add(row), row));
      });
    }
    // FieldsTest checks these.
    relations.remove("header");
    return relations;
  }
}
