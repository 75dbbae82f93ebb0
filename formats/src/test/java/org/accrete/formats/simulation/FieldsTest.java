package org.accrete.formats.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.formats.TestInputs;
import org.accrete.formats.simulation.ToySimulation.Code;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The header, and the fields that a load asks for. */
class FieldsTest {
  @TempDir Path folder;

  /** The data set. */
  private final Map<String, Set<String>> stored = new TreeMap<>();

  private @Nullable SimulationRecord recorded;

  private SnapshotList chosen = SnapshotList.ALL;
  private @Nullable Boolean cataloguesOnly;

  /** Returns whether there was anything to load. No row may come twice. */
  private boolean load(String... fields) {
    List<Integer> loaded =
        recorded == null
            ? List.of()
            : recorded.snapshots().stream().map(SnapshotHeader::number).toList();
    Map<String, Long> sizes = new TreeMap<>();
    stored.forEach((name, rows) -> sizes.put(name, (long) rows.size()));
    SimulationSurvey.Rows rows =
        SimulationSurvey.of(folder, chosen, null, List.of(fields), loaded, recorded, null)
            .readingOnlyCatalogues(cataloguesOnly)
            .open(Optional.of(sizes).filter(_ -> !loaded.isEmpty()))
            .orElse(null);
    if (rows == null) {
      return false;
    }
    Map<String, List<String>> brought = new TreeMap<>();
    for (RowSource source : rows.sources()) {
      List<String> relation =
          brought.computeIfAbsent(source.schema().relation(), _ -> new ArrayList<>());
      source.readAll(block -> relation.addAll(TestInputs.print(block)));
    }
    Optional<SimulationRecord> before = Optional.ofNullable(recorded);
    SimulationRecord merged = rows.simulation().addedTo(before, stored.keySet());
    brought.forEach((name, added) -> {
      Set<String> relation = stored.computeIfAbsent(name, _ -> new TreeSet<>());
      added.forEach(row -> assertTrue(relation.add(row), name));
    });
    recorded =
        rows.simulation()
            .covering(merged, before, sizes.keySet(), brought.keySet())
            .holding(stored::containsKey);
    return true;
  }

  /** Returns the data set, and begins another. */
  private Map<String, Set<String>> startAgain() {
    Map<String, Set<String>> former = new TreeMap<>(stored);
    stored.clear();
    recorded = null;
    return former;
  }

  private Map<String, String> lacking() {
    return Objects.requireNonNull(recorded).lacking();
  }

  private void delete(String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (String.valueOf(file.getFileName()).matches(prefix + ".*")) {
          Files.delete(file);
        }
      }
    }
  }

  private Map<String, String> column(String relation, int key, int value) {
    return stored.getOrDefault(relation, Set.of()).stream()
        .map(row -> row.split("\\|", -1))
        .collect(Collectors.toMap(row -> row[key], row -> row[value]));
  }

  private void assertRefused(String words, String... fields) {
    String message =
        String.valueOf(assertThrows(InputError.class, () -> load(fields)).getMessage());
    assertTrue(message.contains(words), message);
  }

  @ParameterizedTest
  @CsvSource({
    "GADGET4, SubhaloLen",
    "AREPO, SubhaloLen",
    "GADGET4_GROUPS_ONLY, GroupLen",
    "SWIFT, Group_Sizes"
  })
  void fieldsJoinWithTheCatalogueAndBeginWithTheFirstHaloes(Code code, String lengths)
      throws IOException {
    ToySimulation run = new ToySimulation(folder, code, 3, 1).add(0, 0, 9).add(1, 0, 9);
    load(lengths.startsWith("Sub") ? "Sub*/*Len" : "Groups/*", "Group/*", "PartType4/Masses");
    run.add(2, 30, 9).add(3, 30, 9);
    load();
    assertTrue(column(lengths, 0, 1).size() > 30);
    assertEquals(column("catalogue", 0, 2), column(lengths, 0, 1));
    assertEquals(60, column("Group", 0, 2).size());
    assertTrue(
        stored
            .getOrDefault("PartType4_Masses", Set.of())
            .containsAll(run.expected.getOrDefault("star", Set.of("none"))));
  }

  @Test
  void aGroupIsKnownByItsHostAndByNoOtherSubhalo() throws IOException {
    new ToySimulation(folder, Code.AREPO, 4, 2).add(3, 200, 9);
    load("GroupLen");
    Map<String, String> hosts = column("catalogue", 0, 4);
    Map<String, Long> bound = new TreeMap<>();
    column("catalogue", 0, 2)
        .forEach((halo, length) ->
            bound.merge(hosts.getOrDefault(halo, ""), Long.valueOf(length), Long::sum));
    Map<String, String> groups = column("GroupLen", 0, 1);
    assertEquals(200, groups.size());
    assertEquals(
        bound.keySet(),
        groups.keySet().stream().filter(hosts::containsKey).collect(Collectors.toSet()));
    groups.forEach((host, length) -> {
      long unbound = Long.parseLong(length) - bound.getOrDefault(host, 0L);
      assertTrue(3 <= unbound && unbound <= 27, host);
    });
  }

  @ParameterizedTest
  @EnumSource(Code.class)
  void fieldsThatAreAddedLaterEqualThoseOfOneLoad(Code code) throws IOException {
    ToySimulation run =
        new ToySimulation(folder, code, 3, 5).add(0, 0, 9).add(1, 9, 9).add(2, 9, 9);
    String[] fields = {"Group/*", "PartType4/Masses"};
    load();
    chosen = SnapshotList.parse("2");
    load("PartType4/Masses");
    assertEquals(Map.of("PartType4_Masses", "0-1"), lacking());
    load("Group/*");
    assertEquals("1", lacking().get("Group"));
    chosen = SnapshotList.ALL;
    run.add(3, 9, 9);
    load(fields);
    assertFalse(load(fields));
    run.add(4, 9, 9);
    load();
    assertEquals(Map.of(), lacking());
    Map<String, Set<String>> stepwise = startAgain();
    load(fields);
    assertEquals(stored, stepwise);
  }

  @Test
  void aFieldMayBeInOnlySomeSnapshots() throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 0, 3).add(0, 9, 9);
    run.add(1, 9, 9).strip("GroupMassType", 1);
    assertRefused("matches Group/Mas", "Group/Mas");
    assertRefused("names no field", "Halo/*");
    load("Group/GroupMassType");
    assertRefused("matches Group/Mas", "Group/Mas");
    run.add(2, 9, 9).add(3, 9, 9).strip("GroupMassType", 1);
    load();
    assertEquals(Map.of("GroupMassType", "1,3"), lacking());
    assertEquals(18, column("GroupMassType", 0, 1).size());
    assertFalse(load("Group/GroupMassType"));
    run.strip("GroupMassType", 0);
    load("Group/GroupMassType");
    assertEquals(Map.of("GroupMassType", "1"), lacking());
    assertEquals(27, column("GroupMassType", 0, 1).size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordedWildcardFindsTheFurtherFieldsOfALoadedSnapshot(boolean isNamed) throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 0, 3).add(0, 9, 9);
    run.strip("GroupMassType", 1);
    run.add(1, 9, 9);
    load("Group/GroupMass");
    chosen = SnapshotList.parse("0");
    load("Group/GroupMass*");
    chosen = isNamed ? SnapshotList.parse("1") : SnapshotList.ALL;
    assertTrue(load("Group/GroupMass*"));
    assertEquals(9, column("GroupMassType", 0, 1).size());
    assertEquals(Map.of("GroupMassType", "0"), lacking());
    assertFalse(load("Group/GroupMass*"));
  }

  @Test
  void aRepeatedWildcardPassesOverLoadedSnapshotsThatAreNoLongerWhole() throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 2, 3).add(0, 9, 9).add(1, 9, 9);
    run.add(2, 9, 9);
    load("Group/*");
    delete("fof.*_000\\.1\\.");
    Files.writeString(folder.resolve("groups_001/fof_subhalo_tab_001.0.hdf5"), "damaged");
    run.add(3, 9, 9);
    assertTrue(load("Group/*"));
    assertEquals(36, column("GroupMass", 0, 1).size());
    assertEquals(Map.of(), lacking());
  }

  @Test
  void aFieldThatOnlySomeChunksHaveIsRefused() throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 2, 3).add(0, 900, 2);
    run.strip("GroupMassType", 1);
    assertRefused("it has no Group/GroupMassType", "Group/*");
  }

  @Test
  void aDroppedFieldStaysOutUntilItIsAskedFor() throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 0, 3).add(0, 9, 9).add(1, 9, 9);
    load("Group/*");
    stored.remove("GroupMass");
    recorded = Objects.requireNonNull(recorded).dropping(List.of("GroupMass"));
    run.add(2, 9, 9);
    load();
    assertFalse(stored.containsKey("GroupMass"));
    load("Group/*");
    assertEquals(27, column("GroupMass", 0, 1).size());
  }

  @ParameterizedTest
  @EnumSource(Code.class)
  void aHalosFieldNeedsOnlyItsCatalogueWhichMustBeTheLoadedOne(Code code) throws IOException {
    new ToySimulation(folder, code, 2, 6).add(0, 9, 9).add(1, 9, 9);
    load();
    new ToySimulation(folder, code, 2, 7).add(0, 9, 9);
    delete("snap");
    assertRefused("is from another run", "Group/*");
    delete("fof.*_0+\\.");
    load("Group/*");
    assertEquals("0", lacking().get("Group"));
    assertEquals(9, column("Group", 0, 1).size());
  }

  @ParameterizedTest
  @EnumSource(Code.class)
  void cataloguesAloneGiveTheSameHaloes(Code code) throws IOException {
    ToySimulation run = new ToySimulation(folder, code, 3, 8).add(0, 0, 9).add(1, 30, 9);
    cataloguesOnly = true;
    load();
    cataloguesOnly = null;
    run.add(2, 30, 9);
    load("Group/*");
    assertRefused("Only catalogues are loaded", "PartType4/Masses");
    Map<String, Set<String>> chosenAlone = startAgain();
    load("Group/*");
    run.add(3, 30, 9);
    delete("snap");
    assertRefused("it comes without its particles");
    Map<String, Set<String>> whole = startAgain();
    chosen = SnapshotList.parse("0-2");
    load("Group/*");
    assertEquals(chosenAlone, stored);
    assertTrue(column("catalogue", 0, 1).size() > 30);
    whole.keySet().removeAll(Set.of("member", "ranked", "star", "header"));
    stored.remove("header");
    assertEquals(whole, stored);
  }

  @Test
  void theHeaderHasTheBoxTheCosmologyAndTheAge() throws IOException {
    new ToySimulation(folder, Code.GADGET4, 2, 4)
        .with("Parameters/Omega0", 0.3)
        .with("Parameters/OmegaLambda", 0.7)
        .with("Parameters/HubbleParam", 0.7)
        .with("Header/Redshift", 1.0)
        .add(63, 2, 3);
    load();
    Map<String, String> header = column("header", 1, 2);
    assertEquals(
        List.of("1000", "0.3", "1", "0.5"),
        Stream.of("BoxSize", "Omega0", "Redshift", "Time")
            .map(name -> header.getOrDefault(name, ""))
            .toList());
    // astropy's FlatLambdaCDM(70, 0.3).age(1).
    assertEquals(5.75164694, Double.parseDouble(header.getOrDefault("Age_in_Gyr", "")), 1e-7);
  }

  @Test
  void theAgeFollowsAHubbleConstantThatIsGivenWithoutH() throws IOException {
    new ToySimulation(folder, Code.GADGET4, 0, 4)
        .with("Parameters/HubbleParam", 1.0)
        .with("Parameters/Hubble", 0.07)
        .with("Parameters/UnitVelocity_in_cm_per_s", 1e5)
        .with("Parameters/UnitLength_in_cm", 3.085678e21)
        .with("Parameters/Omega0", 0.3)
        .with("Parameters/OmegaLambda", 0.7)
        .add(63, 2, 3);
    load();
    String age = column("header", 1, 2).getOrDefault("Age_in_Gyr", "");
    assertEquals(5.75164694, Double.parseDouble(age), 1e-5);
  }
}
