package org.accrete.formats.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.formats.common.FileErrors;

/**
 * Finds a simulation's snapshots and catalogues by their names, {@code BASE_NNN.hdf5} or {@code
 * BASE_NNN.K.hdf5}. They may lie in the folder or its {@code output}, or in numbered folders there,
 * such as {@code snapdir_099} and {@code groups_099}.
 */
public final class SimulationFolder {
  private static final Pattern FILE =
      Pattern.compile("([^.].*)_(\\d{1,6})(?:\\.(\\d{1,6}))?(\\.hdf5|\\.h5)");
  private static final Pattern NUMBERED_FOLDER = Pattern.compile(".*_(\\d{1,6})");
  private static final Pattern CATALOGUE = Pattern.compile("fof.*|groups");

  /**
   * Merger trees, initial conditions, partial and replaced snapshots, which are named in the same
   * way.
   */
  private static final Pattern NEITHER =
      Pattern.compile("subhalo_.*|offsets|(.*[-_])?ics|bak-.*|.*prevmostboundonly.*");

  /** A halo finder that ran later wrote the snapshot again, in group order, with this suffix. */
  private static final Pattern ORDERED = Pattern.compile("(.*)[-_](?:reordered|groupordered)");

  private static final int UNNUMBERED = -1;

  /** The files of one snapshot or catalogue that exist, by chunk. */
  private record Found(String stem, String extension, NavigableMap<Integer, Path> chunks) {}

  private final Path folder;
  private final SnapshotSelection selection;
  private final Consumer<Path> permit;

  /** By base name, and then by snapshot. */
  private final Map<String, NavigableMap<Integer, Found>> series = new TreeMap<>();

  /** By base name, whether a series lies in the folder or in its {@code output}. */
  private final Map<String, Path> roots = new TreeMap<>();

  private SimulationFolder(Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    this.folder = folder;
    this.selection = selection;
    this.permit = permit;
  }

  /**
   * The selected snapshots in order, each with all of its chunks. Empty only if all are skipped.
   *
   * @param permit is shown each path before it is listed or opened, and may refuse by throwing
   */
  public static List<SnapshotFiles> find(
      Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    return listed(folder, selection, permit).snapshots();
  }

  /** The skipped snapshots that the folder still has whole. Old ones are often deleted. */
  static List<SnapshotFiles> findSkipped(
      Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    if (selection.skipped().isEmpty()) {
      return List.of();
    }
    SimulationFolder simulation = listed(folder, selection, permit);
    NavigableMap<Integer, Found> particles = simulation.particleSeries();
    List<SnapshotFiles> whole = new ArrayList<>();
    for (int number : new TreeSet<>(selection.skipped())) {
      try {
        whole.add(simulation.snapshot(particles, number, 1));
      } catch (InputError _) {
        // There is nothing left to compare with what was loaded.
      }
    }
    return whole;
  }

  /**
   * What the folder has of some loaded snapshots, for the selection's fields alone. Users often
   * keep a catalogue and delete its particles.
   *
   * @param held by snapshot, the relations that need not be read again
   * @param mustBeWhole whether a snapshot that lacks some chunks is an error, or is left out
   */
  static List<SnapshotFiles> findParts(
      Path folder,
      SnapshotSelection selection,
      Map<Integer, List<String>> held,
      Consumer<Path> permit,
      boolean mustBeWhole) {
    SimulationFolder simulation = listed(folder, selection, permit);
    NavigableMap<Integer, Found> particles = simulation.particleSeries();
    NavigableMap<Integer, Found> catalogues = simulation.catalogueSeries();
    List<SnapshotFiles> parts = new ArrayList<>();
    for (int number : new TreeSet<>(held.keySet())) {
      if (!particles.containsKey(number) && !catalogues.containsKey(number)) {
        continue;
      }
      try {
        parts.add(
            new SnapshotFiles(
                number,
                Optional.ofNullable(particles.get(number))
                    .map(found -> simulation.complete(found, number)),
                Optional.ofNullable(catalogues.get(number))
                    .map(found -> simulation.complete(found, number)),
                selection.types(),
                selection.fields(),
                Optional.ofNullable(held.get(number)),
                held.size()));
      } catch (InputError incomplete) {
        if (mustBeWhole) {
          throw incomplete;
        }
      }
    }
    return parts;
  }

  /** A file of a snapshot in the selected range, even of a skipped one, that is not a link. */
  public static Optional<Path> anyPlainFile(
      Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    return listed(folder, selection, permit).series.values().stream()
        .flatMap(files -> files.entrySet().stream())
        .filter(snapshot -> selection.spans(snapshot.getKey()))
        .flatMap(snapshot -> snapshot.getValue().chunks.values().stream())
        .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
        .findFirst();
  }

  private static SimulationFolder listed(
      Path folder, SnapshotSelection selection, Consumer<Path> permit) {
    SimulationFolder simulation = new SimulationFolder(folder, selection, permit);
    simulation.list(folder);
    if (Files.isDirectory(folder.resolve("output"))) {
      simulation.list(folder.resolve("output"));
    }
    simulation.preferOrderedSnapshots();
    return simulation;
  }

  private void list(Path parent) {
    for (Path entry : entries(parent)) {
      Matcher numbered = NUMBERED_FOLDER.matcher(name(entry));
      if (!numbered.matches()) {
        add(parent, entry, UNNUMBERED);
      } else if (Files.isDirectory(entry)) {
        entries(entry).forEach(file -> add(parent, file, Integer.parseInt(numbered.group(1))));
      } else if (!Files.exists(entry) && selection.includes(Integer.parseInt(numbered.group(1)))) {
        throw FileErrors.brokenLink(entry);
      }
    }
  }

  private List<Path> entries(Path parent) {
    permit.accept(parent);
    if (!Files.isDirectory(parent)) {
      throw new InputError(
          parent.toString(), "there is no such folder", "Give the simulation's output folder.");
    }
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.sorted().toList();
    } catch (IOException e) {
      throw FileErrors.unreadable(parent, e);
    }
  }

  private void add(Path root, Path file, int folderNumber) {
    Matcher name = FILE.matcher(name(file));
    if (!name.matches() || NEITHER.matcher(name.group(1)).matches()) {
      return;
    }
    if (folderNumber != UNNUMBERED && folderNumber != Integer.parseInt(name.group(2))) {
      throw severalRuns(file, "its folder has another snapshot's number");
    }
    Path otherRoot = roots.computeIfAbsent(name.group(1), _ -> root);
    if (!otherRoot.equals(root)) {
      throw severalRuns(file, "there are files of the same series in " + otherRoot);
    }
    String stem = file.resolveSibling(name.group(1) + "_" + name.group(2)).toString();
    Found found =
        series
            .computeIfAbsent(name.group(1), _ -> new TreeMap<>())
            .merge(
                Integer.valueOf(name.group(2)),
                new Found(stem, name.group(4), new TreeMap<>()),
                // SWIFT's file that joins the chunks may lie beside their folder.
                (earlier, later) ->
                    name.group(3) != null && earlier.chunks.lastKey() == UNNUMBERED
                        ? later
                        : earlier);
    int chunk = name.group(3) == null ? UNNUMBERED : Integer.parseInt(name.group(3));
    if (found.chunks.put(chunk, file) != null
        || (chunk != UNNUMBERED && !found.stem.equals(stem))) {
      throw severalRuns(file, "there is also a " + found.stem);
    }
  }

  private static InputError severalRuns(Path file, String sign) {
    return new InputError(file.toString(), sign, "Give a folder that holds only one run.");
  }

  /** Catalogues describe the snapshots that are in group order, so those replace the originals. */
  private void preferOrderedSnapshots() {
    for (String base : List.copyOf(series.keySet())) {
      Matcher ordered = ORDERED.matcher(base);
      if (ordered.matches()) {
        series.computeIfAbsent(ordered.group(1), _ -> new TreeMap<>()).putAll(series.remove(base));
      }
    }
  }

  /** Whether a snapshot's name says that a halo finder wrote it again, in group order. */
  static boolean isNamedAsOrdered(Path chunk) {
    Matcher file = FILE.matcher(name(chunk));
    return file.matches() && ORDERED.matcher(file.group(1)).matches();
  }

  private List<SnapshotFiles> snapshots() {
    NavigableMap<Integer, Found> particles = particleSeries();
    SortedSet<Integer> numbers = new TreeSet<>(particles.keySet());
    numbers.addAll(catalogueSeries().keySet());
    if (numbers.isEmpty() && selection.cataloguesOnly()) {
      throw error(
          "it holds no group catalogues of GADGET-4, AREPO or SWIFT",
          "Give the folder with files like groups_099/fof_subhalo_tab_099.0.hdf5 or"
              + " fof_0099.hdf5.");
    } else if (numbers.isEmpty()) {
      throw error(
          "it holds no snapshots of GADGET-4, AREPO or SWIFT",
          "Give the folder with files like snapdir_099/snap_099.0.hdf5 or snap_0099.hdf5."
              + " Only HDF5 output can be read.");
    }
    for (SnapshotList.Range range : selection.snapshots().ranges()) {
      if (numbers.stream().noneMatch(range::contains)) {
        throw error(
            "it has none of the snapshots %d to %d".formatted(range.first(), range.last()),
            "It has %d to %d.".formatted(numbers.first(), numbers.last()));
      }
    }
    numbers.removeIf(number -> !selection.includes(number));
    return numbers.stream().map(number -> snapshot(particles, number, numbers.size())).toList();
  }

  private SnapshotFiles snapshot(NavigableMap<Integer, Found> particles, int number, int inLoad) {
    NavigableMap<Integer, Found> catalogues = catalogueSeries();
    return new SnapshotFiles(
        number,
        particles.isEmpty()
            ? Optional.empty()
            : Optional.of(complete(particles, number, "particles")),
        catalogues.isEmpty() && !particles.isEmpty()
            ? Optional.empty()
            : Optional.of(complete(catalogues, number, "group catalogue")),
        selection.types(),
        selection.fields(),
        Optional.empty(),
        inLoad);
  }

  private NavigableMap<Integer, Found> particleSeries() {
    if (selection.cataloguesOnly()) {
      return new TreeMap<>();
    }
    List<String> bases =
        series.keySet().stream().filter(CATALOGUE.asMatchPredicate().negate()).toList();
    if (bases.size() > 1) {
      bases = bases.stream().filter(this::holdsParticles).toList();
    }
    return only(bases, "snapshots").orElseGet(TreeMap::new);
  }

  private boolean holdsParticles(String base) {
    Found first = Objects.requireNonNull(series.get(base)).firstEntry().getValue();
    return header(first).has(ChunkHeader.Count.PARTICLES);
  }

  /** A run may have both kinds of catalogue. The one with subhaloes has the groups too. */
  private NavigableMap<Integer, Found> catalogueSeries() {
    List<String> bases = series.keySet().stream().filter(CATALOGUE.asMatchPredicate()).toList();
    return only(
            bases.contains("fof_subhalo_tab") ? List.of("fof_subhalo_tab") : bases, "catalogues")
        .orElseGet(TreeMap::new);
  }

  private Optional<NavigableMap<Integer, Found>> only(List<String> bases, String what) {
    if (bases.size() > 1) {
      throw error(
          "it holds several series of " + what + ": " + String.join(", ", bases),
          "Make a folder with links to just one of them.");
    }
    return bases.stream().findFirst().map(series::get);
  }

  private ChunkedFile complete(NavigableMap<Integer, Found> files, int number, String what) {
    Found found = files.get(number);
    if (found == null) {
      throw error(
          "snapshot " + number + " is missing its " + what,
          "Copy the missing files, or leave the snapshot out with --snapshots."
              + (what.equals("particles") && selection.skipped().isEmpty()
                  ? " To load no particles at all, say --catalogues-only."
                  : ""));
    }
    return complete(found, number);
  }

  /** Fails unless every chunk that the header promises is there. */
  private ChunkedFile complete(Found found, int number) {
    ChunkHeader header = header(found);
    boolean numbered = found.chunks.lastKey() != UNNUMBERED;
    long promised = header.chunks();
    if (!numbered && (promised > 1 || header.isVirtual())) {
      throw header.error(
          "the chunks that hold its rows are missing",
          "Copy " + found.stem + ".*" + found.extension + " too.");
    }
    ChunkedFile file =
        new ChunkedFile(
            found.stem,
            found.extension,
            numbered ? Math.clamp(promised, 1, ChunkedFile.MOST_CHUNKS) : 0);
    for (int chunk = 0; chunk < file.chunks(); chunk++) {
      if (!found.chunks.containsKey(chunk)) {
        throw new InputError(
            file.paths().get(chunk).toString(),
            "this chunk is missing: there should be " + promised,
            "Copy it, or leave snapshot " + number + " out with --snapshots.");
      }
    }
    return file;
  }

  /** The first chunk's, or the only file's. */
  private ChunkHeader header(Found found) {
    Path file =
        Objects.requireNonNullElse(found.chunks.ceilingEntry(0), found.chunks.firstEntry())
            .getValue();
    permit.accept(file);
    return ChunkHeader.read(file);
  }

  private InputError error(String problem, String remedy) {
    return new InputError(folder.toString(), problem, remedy);
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
