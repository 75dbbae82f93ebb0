package org.accrete.formats.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

/** The header, and the fields that a load asks for. */
class FieldsTest {
  @TempDir Path folder;

  /** The data set. */
  private final Map<String, Set<String>> stored = new TreeMap<>();

  private @Nullable SimulationRecord recorded;

  private void load(String... fields) {
    List<Integer> loaded =
        recorded == null
            ? List.of()
            : recorded.snapshots().stream().map(SnapshotHeader::number).toList();
    Map<String, Long> sizes = new TreeMap<>();
    stored.forEach((name, rows) -> sizes.put(name, (long) rows.size()));
    SimulationSurvey.Rows rows =
        SimulationSurvey.of(folder, SnapshotList.ALL, null, List.of(fields), loaded, recorded, null)
            .open(Optional.of(sizes).filter(_ -> !loaded.isEmpty()))
            .orElseThrow();
    recorded = rows.simulation().addedTo(Optional.ofNullable(recorded), stored.keySet());
    for (RowSource source : rows.sources()) {
      Set<String> relation =
          stored.computeIfAbsent(source.schema().relation(), _ -> new TreeSet<>());
      source.readAll(block -> relation.addAll(TestInputs.print(block)));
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

  @Test
  void aFieldIsLoadedForEverySnapshotOrRefused() throws IOException {
    ToySimulation run = new ToySimulation(folder, Code.AREPO, 0, 3).add(0, 9, 9).add(1, 9, 9);
    assertRefused("matches Group/Mas", "Group/Mas");
    assertRefused("names no field", "Halo/*");
    load("Group/GroupMass");
    run.add(2, 9, 9).strip("GroupMass", 1);
    assertRefused("with --fields Group/GroupMass", "Group/GroupLen");
    assertRefused("lack GroupMass");
    stored.remove("GroupMass");
    load();
    assertEquals(3, column("scale", 0, 1).size());
    stored.clear();
    recorded = null;
    assertRefused("lack GroupMass", "Group/*");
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
