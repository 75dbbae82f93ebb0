package org.accrete.core.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Where a data set's snapshots came from.
 *
 * @param code {@code GADGET-4}, {@code AREPO} or {@code SWIFT}
 * @param boxSize 0 if the files give none
 * @param types the particle types that were chosen; empty for all
 * @param subhaloes whether its haloes are subhaloes, and not friends-of-friends groups
 * @param parameters those of the run that no restart changes, such as its cosmology and units
 * @param snapshots in order
 * @param fields the patterns that chose further fields; absent from the JSON of older backups
 * @param tracers those of its latest snapshot that had any; likewise
 * @param sources those of its latest loads, each once; likewise
 */
public record SimulationRecord(
    @Tag(1) String code,
    @Tag(2) double boxSize,
    @Tag(3) List<Integer> types,
    @Tag(4) boolean subhaloes,
    @Tag(5) Map<String, String> parameters,
    @Tag(6) List<SnapshotHeader> snapshots,
    @Tag(7) @Nullable List<String> fields,
    @Tag(8) @Nullable List<Tracers> tracers,
    @Tag(9) @Nullable List<RunSource> sources) {

  /** The remedy for a snapshot of another run. */
  public static final String OTHER_RUN =
      "Load another run into a data set of its own. If this one has changed, drop the data set and"
          + " load all of its snapshots again.";

  private static final int MOST_SOURCES = 16;

  public SimulationRecord {
    fields = fields == null ? List.of() : fields;
    tracers = tracers == null ? List.of() : tracers;
    sources = sources == null ? List.of() : sources;
  }

  /** A record with no tracers or sources. */
  public SimulationRecord(
      String code,
      double boxSize,
      List<Integer> types,
      boolean subhaloes,
      Map<String, String> parameters,
      List<SnapshotHeader> snapshots,
      List<String> fields) {
    this(code, boxSize, types, subhaloes, parameters, snapshots, fields, List.of(), List.of());
  }

  @Override
  public List<Tracers> tracers() {
    return Objects.requireNonNull(tracers);
  }

  /** The same, with the latest of these as its tracers. */
  public SimulationRecord tracing(Stream<Tracers> candidates) {
    List<Tracers> latest =
        candidates.max(Comparator.comparingInt(Tracers::snapshot)).stream().toList();
    return new SimulationRecord(
        code, boxSize, types, subhaloes, parameters, snapshots, fields, latest, sources);
  }

  @Override
  public List<RunSource> sources() {
    return Objects.requireNonNull(sources);
  }

  /** The same, with the last few of these as its sources. */
  public SimulationRecord from(Stream<RunSource> all) {
    List<RunSource> last =
        all.toList().reversed().stream().distinct().limit(MOST_SOURCES).toList().reversed();
    return new SimulationRecord(
        code, boxSize, types, subhaloes, parameters, snapshots, fields, tracers, last);
  }

  @Override
  public List<String> fields() {
    return Objects.requireNonNull(fields);
  }

  /** Whether two quantities are equal, given that some files hold 32-bit floats. */
  public static boolean areClose(double one, double other) {
    return Math.abs(one - other) <= 1e-6 * Math.abs(one);
  }

  /** Whether the relation is one of those that say which snapshots and particles there are. */
  public boolean describes(String relation) {
    return relation.equals(SimulationLoad.MEMBER)
        || relation.equals(SimulationLoad.SCALE)
        || (subhaloes && relation.equals(SimulationLoad.RANKED));
  }

  /** How many subhaloes or particles of one type are loaded from a snapshot, by their table. */
  public long rowsOf(String table, SnapshotHeader snapshot) {
    if (!loads(table)) {
      return 0;
    }
    return table.equals(FieldPattern.SUBHALOES)
        ? snapshot.haloes()
        : snapshot.particlesOfType(typeOf(table));
  }

  /** Whether the fields of this table of the files can be loaded. */
  public boolean loads(String table) {
    return switch (table) {
      case FieldPattern.GROUPS -> snapshots.stream().allMatch(snapshot -> snapshot.haloes() >= 0);
      case FieldPattern.SUBHALOES -> subhaloes;
      default -> types.isEmpty() || types.contains(typeOf(table));
    };
  }

  private static int typeOf(String table) {
    return Integer.parseInt(table.substring(FieldPattern.PARTICLES.length()));
  }

  /** The same run, with other snapshots. */
  public SimulationRecord with(List<SnapshotHeader> others) {
    return new SimulationRecord(
        code, boxSize, types, subhaloes, parameters, List.copyOf(others), fields, tracers, sources);
  }

  public SimulationRecord without(Collection<Integer> dropped) {
    Set<Integer> numbers = Set.copyOf(dropped);
    return with(snapshots.stream().filter(each -> !numbers.contains(each.number())).toList())
        .tracing(tracers().stream().filter(each -> !numbers.contains(each.snapshot())))
        .from(numbers.containsAll(numbers()) ? Stream.empty() : sources().stream());
  }

  public List<Integer> numbers() {
    return snapshots.stream().map(SnapshotHeader::number).toList();
  }

  /** The numbers between the first snapshot and the last that are not among them. */
  public SnapshotList gaps() {
    List<SnapshotList.Range> gaps = new ArrayList<>();
    for (int index = 1; index < snapshots.size(); index++) {
      int first = snapshots.get(index - 1).number() + 1;
      int last = snapshots.get(index).number() - 1;
      if (first <= last) {
        gaps.add(new SnapshotList.Range(first, last));
      }
    }
    return new SnapshotList(gaps);
  }

  /**
   * The snapshots of this record and of some others, with this one's types.
   *
   * @throws InputError unless they are all of one run, and in order of time
   */
  public SimulationRecord merge(List<SimulationRecord> others) {
    Map<Integer, SnapshotHeader> byNumber = new TreeMap<>();
    snapshots.forEach(snapshot -> byNumber.put(snapshot.number(), snapshot));
    Map<String, String> all = new TreeMap<>(parameters);
    for (SimulationRecord other : others) {
      other.requireRunOf(this, all);
      all.putAll(other.parameters);
      other.snapshots.forEach(
          snapshot -> byNumber.merge(snapshot.number(), snapshot, SimulationRecord::unchanged));
    }
    List<SnapshotHeader> inOrder = List.copyOf(byNumber.values());
    requireOrderOfTime(inOrder);
    return new SimulationRecord(code, boxSize, types, subhaloes, all, inOrder, fields())
        .tracing(
            Stream.concat(
                tracers().stream(), others.stream().flatMap(other -> other.tracers().stream())))
        .from(
            Stream.concat(
                sources().stream(), others.stream().flatMap(other -> other.sources().stream())));
  }

  InputError otherRun(String what, Object own, Object theirs) {
    return new InputError(
        place(),
        "it is from another run: its %s is %s, and the other snapshots' is %s"
            .formatted(what, own, theirs),
        OTHER_RUN);
  }

  /** Names these snapshots in an error. */
  String place() {
    return snapshots.isEmpty() ? "the folder" : "snapshot " + snapshots.getFirst().number();
  }

  private void requireRunOf(SimulationRecord run, Map<String, String> known) {
    if (!code.equals(run.code)) {
      throw otherRun("code", code, run.code);
    } else if (!areClose(boxSize, run.boxSize)) {
      throw otherRun("box size", box(), run.box());
    } else if (subhaloes != run.subhaloes) {
      throw otherHaloes();
    } else if (!fields().equals(run.fields())) {
      throw otherFields(run.fields());
    }
    parameters.forEach((name, value) -> {
      String theirs = Objects.requireNonNullElse(known.get(name), value);
      if (!value.equals(theirs)) {
        throw otherRun(name, value, theirs);
      }
    });
  }

  InputError otherFields(List<String> theirs) {
    return new InputError(
        place(),
        "the data set's other snapshots were loaded "
            + (theirs.isEmpty() ? "without --fields" : "with --fields " + String.join(",", theirs)),
        "Append without --fields, or drop the data set and load all of its snapshots again.");
  }

  InputError otherHaloes() {
    return new InputError(
        place(),
        subhaloes
            ? "its haloes are subhaloes, and the other snapshots' are friends-of-friends groups"
            : "its haloes are friends-of-friends groups, and the other snapshots' are subhaloes",
        "Give the same kind of catalogue, or drop the data set and load all of its snapshots"
            + " again.");
  }

  private String box() {
    return boxSize == 0 ? "not given" : Double.toString(boxSize);
  }

  /** Returns the one that says more. */
  static SnapshotHeader unchanged(SnapshotHeader loaded, SnapshotHeader now) {
    loaded
        .differenceFrom(now)
        .ifPresent(difference -> {
          throw new InputError(
              "snapshot " + loaded.number(),
              "it has been rewritten since it was loaded, or is from another run: " + difference,
              "Load another run into a data set of its own. If the snapshot was written again, load it with --snapshots %d --replace."
                  .formatted(loaded.number()));
        });
    return loaded.particles().isEmpty() ? now : loaded;
  }

  /** Equal factors are sound: a run may write its last moment twice, or have no expansion. */
  private static void requireOrderOfTime(List<SnapshotHeader> snapshots) {
    for (int index = 1; index < snapshots.size(); index++) {
      SnapshotHeader earlier = snapshots.get(index - 1);
      SnapshotHeader later = snapshots.get(index);
      if (later.scaleFactor() < earlier.scaleFactor()
          && !areClose(earlier.scaleFactor(), later.scaleFactor())) {
        throw new InputError(
            "snapshot " + later.number(),
            "its scale factor, %s, is out of order: snapshot %d has %s"
                .formatted(later.scaleFactor(), earlier.number(), earlier.scaleFactor()),
            "One of the two is from another run, or has the wrong number. Leave it out with"
                + " --snapshots.");
      }
    }
  }
}
