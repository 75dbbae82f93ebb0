package org.accrete.formats.simulation;

import io.jhdf.HdfFile;
import io.jhdf.WritableHdfFile;
import io.jhdf.api.DatasetCreationOptions;
import io.jhdf.api.WritableGroup;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes random haloes in one code's layout, and remembers the rows that they stand for. Chunks are
 * cut at random, so some are empty and some haloes span several.
 */
final class ToySimulation {
  /** The layouts. */
  enum Code {
    GADGET4,
    GADGET4_GROUPS_ONLY,
    AREPO,
    SWIFT
  }

  private static final int TYPES = 6;
  private static final double BOX = 1000;
  private static final long NO_GROUP = Integer.MAX_VALUE;

  /** By relation, rows with bars between the values. */
  final Map<String, Set<String>> expected = new TreeMap<>();

  private final Path folder;
  private final Code code;
  private final int chunks;
  private final Random random;

  /** By HDF5 group and dataset, the rows of the snapshot being written. */
  private final Map<String, Map<String, List<Object>>> tables = new TreeMap<>();

  private int snapshot;
  private long nextId;
  private String leftOut = "";
  private List<Integer> usedTypes = List.of(0, 1, 4);
  private String stripped = "";
  private int strippedChunks;
  private boolean hasPositions;
  private boolean scattersIds;
  private final Map<String, Map<String, Object>> attributes = new TreeMap<>();

  /** Group 0 lies across the box's edge, unless no particle or group has a position. */
  ToySimulation withoutPositions() {
    hasPositions = false;
    return this;
  }

  /** Sets an attribute of the snapshots that are written next, such as {@code Header/BoxSize}. */
  ToySimulation with(String attribute, Object value) {
    String[] path = attribute.split("/", 2);
    attributes.computeIfAbsent(path[0], _ -> new TreeMap<>()).put(path[1], value);
    return this;
  }

  /** Writes SWIFT's last catalogue again, as if another run had numbered the groups backwards. */
  void renumberGroups() throws IOException {
    Collections.reverse(table("Groups").getOrDefault("GroupIDs", List.of()));
    write("groups_%04d".formatted(snapshot), "fof_%04d".formatted(snapshot), false);
  }

  /** With 0 chunks, each output is one file with no number. */
  ToySimulation(Path folder, Code code, int chunks, long seed) {
    this.folder = folder;
    this.code = code;
    this.chunks = chunks;
    random = new Random(seed);
    hasPositions = code == Code.GADGET4_GROUPS_ONLY;
  }

  /**
   * Adds a snapshot with so many groups, whose subhaloes have up to {@code size} particles a type.
   */
  ToySimulation add(int number, int groups, int size) throws IOException {
    snapshot = number;
    tables.clear();
    for (int group = 0; group < groups; group++) {
      addGroup(size);
    }
    addParticles(20, -1, false);
    expect("scale", snapshot, scaleFactor());
    String digits = (code == Code.SWIFT ? "%04d" : "%03d").formatted(number);
    write("snapdir_" + digits, (code == Code.GADGET4 ? "snapshot_" : "snap_") + digits, true);
    write("groups_" + digits, catalogue() + "_" + digits, false);
    return this;
  }

  private String catalogue() {
    return code == Code.SWIFT
        ? "fof"
        : code == Code.GADGET4_GROUPS_ONLY ? "fof_tab" : "fof_subhalo_tab";
  }

  /** Writes the last snapshot's particles again, in reverse order, as before a halo finder ran. */
  void writeUnordered(String stem) throws IOException {
    usedTypes.forEach(type -> table("PartType" + type).values().forEach(Collections::reverse));
    write("snapdir_%03d".formatted(snapshot), stem, true);
  }

  /** Writes the last snapshot again without one type's datasets. Its header still counts them. */
  void writeWithout(int type, String stem) throws IOException {
    leftOut = "PartType" + type;
    write("snapdir_%03d".formatted(snapshot), stem, true);
  }

  /** Writes the last snapshot and its catalogue again without a dataset in the first chunks. */
  void strip(String dataset, int fromChunks) throws IOException {
    stripped = dataset;
    strippedChunks = fromChunks;
    write("snapdir_%03d".formatted(snapshot), "snap_%03d".formatted(snapshot), true);
    write("groups_%03d".formatted(snapshot), catalogue() + "_%03d".formatted(snapshot), false);
    strippedChunks = 0;
  }

  /** Writes the last snapshot again as if the code had been told to leave the stars out. */
  void writeStarless() throws IOException {
    tables.remove("PartType4");
    write("snapdir_%03d".formatted(snapshot), "snap_%03d".formatted(snapshot), true);
  }

  /** Writes SWIFT's last snapshot again, as it was before its last rank wrote its dark matter. */
  void writeUnfinished() throws IOException {
    for (List<Object> rows : table("PartType1").values()) {
      Collections.fill(rows.subList(rows.size() / 2, rows.size()), 0L);
    }
    write("snapdir_%04d".formatted(snapshot), "snap_%04d".formatted(snapshot), true);
  }

  /** Writes the last snapshot of AREPO or SWIFT again, after a change to one type's datasets. */
  void writeChanged(int type, Consumer<Map<String, List<Object>>> change) throws IOException {
    change.accept(table("PartType" + type));
    String digits = (code == Code.SWIFT ? "%04d" : "%03d").formatted(snapshot);
    write("snapdir_" + digits, "snap_" + digits, true);
  }

  /** Writes the last catalogue of SUBFIND again, after a change to one table's datasets. */
  void writeCatalogueChanged(String table, Consumer<Map<String, List<Object>>> change)
      throws IOException {
    change.accept(table(table));
    write("groups_%03d".formatted(snapshot), catalogue() + "_%03d".formatted(snapshot), false);
  }

  /** Later snapshots deal the same ids out to other haloes. */
  ToySimulation withScatteredIds() {
    scattersIds = true;
    return this;
  }

  /** No later snapshot has stars. */
  ToySimulation withoutStars() {
    usedTypes = List.of(0, 1);
    return this;
  }

  private void addGroup(int size) {
    if (code == Code.SWIFT) {
      long number = rows("Groups") < 1000 ? 1000L - rows("Groups") : rows("Groups") + 1L;
      long length = LongStream.of(addParticles(size, number, false)).sum();
      put("Groups", "GroupIDs", number, "Sizes", length, "Masses", length + 0.5);
      expect("catalogue", id(number), snapshot, length, length + 0.5, id(number));
      return;
    }
    long[] start = particleCounts();
    boolean isHalo = code == Code.GADGET4_GROUPS_ONLY;
    int subhaloes = isHalo ? 0 : random.nextInt(4);
    long host = rows("Subhalo");
    for (int each = 0; each < subhaloes; each++) {
      long[] offsets = particleCounts();
      addParticles(size, rows("Subhalo"), true);
      addHalo("Subhalo", offsets, host, true);
    }
    addParticles(size, isHalo ? rows("Group") : -1, false);
    addHalo("Group", start, rows("Group"), isHalo);
    put("Group", "GroupNsubs", subhaloes);
    if (hasPositions) {
      put("Group", "GroupPos", new double[] {10.0 * (rows("Group") - 1), 1, 1});
      if (isHalo) {
        expect("position", id(rows("Group") - 1), 10 * (rows("Group") - 1), 1, 1);
      }
    }
  }

  private void addHalo(String kind, long[] offsets, long host, boolean loaded) {
    long[] ends = particleCounts();
    int[] lengths =
        IntStream.range(0, TYPES).map(type -> (int) (ends[type] - offsets[type])).toArray();
    int length = IntStream.of(lengths).sum();
    long id = id(rows(kind));
    long mostBound = 0;
    float vmax = random.nextInt(5) == 0 ? Float.NaN : length + 0.25f;
    put(
        kind,
        kind + "Len",
        length,
        kind + "LenType",
        lengths,
        kind + "Mass",
        length + 0.5f,
        kind + "Vmax",
        vmax);
    put(kind, kind + "MassType", IntStream.of(lengths).mapToDouble(each -> each + 0.75).toArray());
    for (int type : usedTypes) {
      if (lengths[type] > 0) {
        mostBound =
            ((Number)
                    table("PartType" + type)
                        .getOrDefault("ParticleIDs", List.of())
                        .get((int) offsets[type]))
                .longValue();
      }
    }
    put(kind, kind + "IDMostbound", code == Code.GADGET4 ? mostBound & 0xFFFFFFFFL : mostBound);
    if (code != Code.AREPO) {
      put(kind, kind + "OffsetType", offsets);
    }
    if (loaded) {
      expect("catalogue", id, snapshot, length, length + 0.5, id(host));
      expect("stellar", id, lengths[4] + 0.75);
      if (!Float.isNaN(vmax)) {
        expect("velocity", id, vmax);
      }
    }
  }

  /** Returns how many of each used type there were. Halo -1 is none. */
  private long[] addParticles(int most, long halo, boolean ranked) {
    return usedTypes.stream()
        .mapToLong(type -> {
          int count = halo < 0 ? 1 + random.nextInt(most) : random.nextInt(most);
          IntStream.rangeClosed(1, count)
              .forEach(rank -> addParticle(type, halo, ranked ? rank : 0));
          return count;
        })
        .toArray();
  }

  private void addParticle(int type, long halo, int rank) {
    // AREPO's ids are given all 64 bits, and GADGET-4's the upper half of 32.
    long serial = scattersIds ? ++nextId * 37 % 1009 + nextId / 1009 * 1009 : ++nextId;
    long id = code == Code.AREPO ? serial * 0x9E3779B97F4A7C15L : serial + Integer.MAX_VALUE;
    String group = "PartType" + type;
    put(group, "ParticleIDs", code == Code.GADGET4 ? (Object) (int) id : (Object) id);
    if (code == Code.SWIFT) {
      put(group, "FOFGroupIDs", halo < 0 ? NO_GROUP : halo);
    }
    if (hasPositions) {
      put(
          group,
          "Coordinates",
          new double[] {(BOX + 10.0 * rows("Group") - nextId % 3) % BOX, 1, 1});
    }
    if (type == 4) {
      boolean wind = code == Code.AREPO && random.nextInt(4) == 0;
      put(group, "Masses", 1.5f, "GFM_StellarFormationTime", wind ? -0.1f : 0.1f);
      if (!wind) {
        expect("star", id, snapshot, 1.5);
      }
    }
    if (halo >= 0) {
      expect("member", id, snapshot, id(halo));
    }
    if (rank > 0) {
      expect("ranked", id, snapshot, id(halo), rank);
    }
  }

  private void write(String directory, String stem, boolean particles) throws IOException {
    int files = Math.max(1, chunks);
    Map<String, int[]> cuts = new TreeMap<>();
    for (String group : tables.keySet()) {
      int[] ends =
          IntStream.concat(IntStream.of(0, rows(group)), random.ints(files - 1, 0, rows(group) + 1))
              .sorted()
              .toArray();
      cuts.put(group, ends);
    }
    Path parent = Files.createDirectories(chunks == 0 ? folder : folder.resolve(directory));
    for (int chunk = 0; chunk < files; chunk++) {
      Map<String, Integer> here = new HashMap<>();
      try (WritableHdfFile file =
          HdfFile.write(parent.resolve(stem + (chunks == 0 ? "" : "." + chunk) + ".hdf5"))) {
        for (Map.Entry<String, int[]> cut : cuts.entrySet()) {
          int from = cut.getValue()[chunk];
          int to = cut.getValue()[chunk + 1];
          here.put(cut.getKey(), to - from);
          if (from < to
              && cut.getKey().startsWith("PartType") == particles
              && !cut.getKey().equals(leftOut)) {
            WritableGroup group = file.putGroup(cut.getKey());
            Map<String, List<Object>> datasets = new LinkedHashMap<>(table(cut.getKey()));
            if (chunk < strippedChunks) {
              datasets.remove(stripped);
            }
            datasets.forEach((name, rows) -> writeDataset(group, name, rows.subList(from, to)));
          }
        }
        if (attributes.containsKey("Parameters")) {
          WritableGroup parameters = file.putGroup("Parameters");
          attributes.get("Parameters").forEach(parameters::putAttribute);
          parameters.putDataset("Unused", new int[1]);
        }
        WritableGroup header = file.putGroup("Header");
        header(particles, files, here).forEach(header::putAttribute);
        // jHDF's writer overwrites a last group that holds no dataset.
        header.putDataset("Unused", new int[1]);
      }
    }
  }

  private Map<String, Object> header(boolean particles, int files, Map<String, Integer> here) {
    Map<String, Object> header = new TreeMap<>(Map.of("Time", scaleFactor(), "BoxSize", BOX));
    header.put(particles || code == Code.SWIFT ? "NumFilesPerSnapshot" : "NumFiles", files);
    if (code == Code.SWIFT) {
      header.putAll(
          Map.of("Code", "SWIFT", "Time", 13.8, "Scale-factor", new double[] {scaleFactor()}));
    }
    header.putAll(attributes.getOrDefault("Header", Map.of()));
    if (particles) {
      header.put("NumPart_Total", particleCounts());
      header.put(
          "NumPart_ThisFile",
          IntStream.range(0, TYPES).map(type -> here.getOrDefault("PartType" + type, 0)).toArray());
      return header;
    }
    Map<String, String> counts =
        switch (code) {
          case SWIFT -> Map.of("Groups", "NumGroups");
          case AREPO -> Map.of("Group", "Ngroups", "Subhalo", "Nsubgroups");
          default -> Map.of("Group", "Ngroups", "Subhalo", "Nsubhalos");
        };
    counts.forEach((group, name) -> {
      header.put(name + "_ThisFile", here.getOrDefault(group, 0));
      header.put(name + "_Total", rows(group));
    });
    return header;
  }

  private static void writeDataset(WritableGroup group, String name, List<Object> rows) {
    Class<?> element = MethodType.methodType(rows.getFirst().getClass()).unwrap().returnType();
    Object array = Array.newInstance(element, rows.size());
    IntStream.range(0, rows.size()).forEach(row -> Array.set(array, row, rows.get(row)));
    group.putDataset(
        name,
        array,
        name.equals("ParticleIDs")
            ? DatasetCreationOptions.builder().unsigned().build()
            : DatasetCreationOptions.DEFAULT);
  }

  private void put(String group, Object... namesAndValues) {
    for (int at = 0; at < namesAndValues.length; at += 2) {
      tables
          .computeIfAbsent(group, _ -> new LinkedHashMap<>())
          .computeIfAbsent((String) namesAndValues[at], _ -> new ArrayList<>())
          .add(namesAndValues[at + 1]);
    }
  }

  private Map<String, List<Object>> table(String group) {
    return tables.getOrDefault(group, Map.of());
  }

  private int rows(String group) {
    return table(group).values().stream().findFirst().map(List::size).orElse(0);
  }

  private long[] particleCounts() {
    return IntStream.range(0, TYPES).mapToLong(type -> rows("PartType" + type)).toArray();
  }

  private double scaleFactor() {
    return (snapshot + 1) / 128.0;
  }

  private long id(long number) {
    return snapshot * 1_000_000_000_000L + number;
  }

  private void expect(String relation, Object... row) {
    expected
        .computeIfAbsent(relation, _ -> new HashSet<>())
        .add(Stream.of(row).map(String::valueOf).collect(Collectors.joining("|")));
  }
}
