package org.accrete.core.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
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
 * @param lacking by relation, the snapshots for which a stored field was not loaded, as a {@link
 *     SnapshotList}; likewise. Any other stored field is whole.
 * @param droppedFields the relations that appends leave out, although a pattern chooses them;
 *     likewise
 * @param cataloguesOnly whether it has no particles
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
    @Tag(9) @Nullable List<RunSource> sources,
    @Tag(10) @Nullable Map<String, String> lacking,
    @Tag(11) @Nullable List<String> droppedFields,
    @Tag(12) boolean cataloguesOnly) {

  /** The remedy for a snapshot of another run. */
  public static final String OTHER_RUN =
      "Load another run into a data set of its own. If this one has changed, drop the data set and"
          + " load all of its snapshots again.";

  private static final int MOST_SOURCES = 16;

  public SimulationRecord {
    fields = fields == null ? List.of() : fields;
    tracers = tracers == null ? List.of() : tracers;
    sources = sources == null ? List.of() : sources;
    lacking = lacking == null ? Map.of() : lacking;
    droppedFields = droppedFields == null ? List.of() : droppedFields;
  }

  /** A record of particles and whole fields, with no tracers or sources. */
  public SimulationRecord(
      String code,
      double boxSize,
      List<Integer> types,
      boolean subhaloes,
      Map<String, String> parameters,
      List<SnapshotHeader> snapshots,
      List<String> fields) {
    this(
        code,
        boxSize,
        types,
        subhaloes,
        parameters,
        snapshots,
        fields,
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        false);
  }

  @Override
  public List<Tracers> tracers() {
    return Objects.requireNonNull(tracers);
  }

  /** The same, with the latest of these as its tracers. */
  public SimulationRecord tracing(Stream<Tracers> candidates) {
    List<Tracers> latest =
        candidates.max(Comparator.comparingInt(Tracers::snapshot)).stream().toList();
    return edited(copy -> copy.tracers = latest);
  }

  @Override
  public List<RunSource> sources() {
    return Objects.requireNonNull(sources);
  }

  /** The same, with the last few of these as its sources. */
  public SimulationRecord from(Stream<RunSource> all) {
    List<RunSource> last =
        all.toList().reversed().stream().distinct().limit(MOST_SOURCES).toList().reversed();
    return edited(copy -> copy.sources = last);
  }

  @Override
  public List<String> fields() {
    return Objects.requireNonNull(fields);
  }

  @Override
  public Map<String, String> lacking() {
    return Objects.requireNonNull(lacking);
  }

  @Override
  public List<String> droppedFields() {
    return Objects.requireNonNull(droppedFields);
  }

  /** The snapshots for which a field was not loaded, if the data set has it at all. */
  public SnapshotList lacking(String relation) {
    String listed = lacking().get(relation);
    return listed == null ? SnapshotList.of(List.of()) : SnapshotList.parse(listed);
  }

  /** The same, in which each of these fields lacks the snapshots that pass its test. */
  public SimulationRecord lacking(
      Collection<String> relations, Function<String, Predicate<SnapshotHeader>> lacks) {
    Map<String, String> lists = new TreeMap<>();
    for (String relation : relations) {
      List<Integer> numbers =
          snapshots.stream().filter(lacks.apply(relation)).map(SnapshotHeader::number).toList();
      if (!numbers.isEmpty()) {
        lists.put(relation, SnapshotList.of(numbers).toString());
      }
    }
    return withFields(lists, droppedFields());
  }

  /** The same, for a data set in which these relations are the simulation's. */
  public SimulationRecord holding(Predicate<String> isStored) {
    Map<String, String> lists = new TreeMap<>(lacking());
    lists.keySet().removeIf(isStored.negate());
    return withFields(lists, droppedFields().stream().filter(isStored.negate()).toList());
  }

  /** The same, once the data set has lost these relations. */
  public SimulationRecord dropping(List<String> relations) {
    Stream<String> chosen =
        relations.stream().filter(each -> FieldPattern.anyGives(fields(), each));
    Map<String, String> lists = new TreeMap<>(lacking());
    relations.forEach(lists::remove);
    return withFields(
        lists, Stream.concat(droppedFields().stream(), chosen).distinct().sorted().toList());
  }

  SimulationRecord withFields(Map<String, String> lists, List<String> dropped) {
    return edited(copy -> {
      copy.lacking = lists;
      copy.droppedFields = dropped;
    });
  }

  /** The same, with these patterns in place of its own. */
  public SimulationRecord choosing(List<String> patterns) {
    return edited(copy -> copy.fields = patterns);
  }

  /** The same run, of which no particles are loaded. */
  public SimulationRecord withoutParticles() {
    return edited(copy -> copy.cataloguesOnly = true);
  }

  /** The components that differ between records of one run. */
  private final class Copy {
    Map<String, String> parameters = parameters();
    List<SnapshotHeader> snapshots = snapshots();
    List<String> fields = fields();
    List<Tracers> tracers = tracers();
    List<RunSource> sources = sources();
    Map<String, String> lacking = lacking();
    List<String> droppedFields = droppedFields();
    boolean cataloguesOnly = cataloguesOnly();
  }

  private SimulationRecord edited(Consumer<Copy> edit) {
    Copy copy = new Copy();
    edit.accept(copy);
    return new SimulationRecord(
        code,
        boxSize,
        types,
        subhaloes,
        copy.parameters,
        copy.snapshots,
        copy.fields,
        copy.tracers,
        copy.sources,
        copy.lacking,
        copy.droppedFields,
        copy.cataloguesOnly);
  }

  /** Whether two quantities are equal, given that some files hold 32-bit floats. */
  public static boolean areClose(double one, double other) {
    return Math.abs(one - other) <= 1e-6 * Math.abs(one);
  }

  /** Whether the relation is one of those that say which snapshots and particles there are. */
  public boolean describes(String relation) {
    return relation.equals(SimulationLoad.SCALE)
        || (!cataloguesOnly
            && (relation.equals(SimulationLoad.MEMBER)
                || (subhaloes && relation.equals(SimulationLoad.RANKED))));
  }

  /** How many subhaloes or particles of one type are loaded from a snapshot, by their table. */
  public long rowsOf(String table, SnapshotHeader snapshot) {
    if (!loads(table)) {
      return 0;
    }
    return table.equals(FieldPattern.SUBHALOES)
        ? snapshot.haloes()
        : snapshot.particlesOfType(FieldPattern.typeOf(table));
  }

  /** Whether the fields of this table of the files can be loaded. */
  public boolean loads(String table) {
    return switch (table) {
      case FieldPattern.GROUPS -> snapshots.stream().allMatch(snapshot -> snapshot.haloes() >= 0);
      case FieldPattern.SUBHALOES -> subhaloes;
      default -> !cataloguesOnly && (types.isEmpty() || types.contains(FieldPattern.typeOf(table)));
    };
  }

  /** The same run, with other snapshots. */
  public SimulationRecord with(List<SnapshotHeader> others) {
    return edited(copy -> copy.snapshots = List.copyOf(others));
  }

  public SimulationRecord without(Collection<Integer> dropped) {
    Set<Integer> numbers = Set.copyOf(dropped);
    return with(snapshots.stream().filter(each -> !numbers.contains(each.number())).toList())
        .lacking(lacking().keySet(), relation -> among(lacking(relation)))
        .tracing(tracers().stream().filter(each -> !numbers.contains(each.snapshot())))
        .from(numbers.containsAll(numbers()) ? Stream.empty() : sources().stream());
  }

  static Predicate<SnapshotHeader> among(SnapshotList numbers) {
    return snapshot -> numbers.contains(snapshot.number());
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
   * The snapshots of this record and of some others, with this one's types and the patterns of all.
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
          snapshot -> byNumber.merge(snapshot.number(), snapshot, SnapshotHeader::unchanged));
    }
    List<SnapshotHeader> inOrder = List.copyOf(byNumber.values());
    SnapshotHeader.requireOrderOfTime(inOrder);
    List<String> patterns =
        Stream.concat(fields().stream(), others.stream().flatMap(other -> other.fields().stream()))
            .distinct()
            .toList();
    return edited(
            copy -> {
              copy.parameters = all;
              copy.snapshots = inOrder;
              copy.fields = FieldPattern.canonical(patterns);
            })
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
    } else if (cataloguesOnly != run.cataloguesOnly) {
      throw new InputError(
          place(),
          cataloguesOnly
              ? "it comes without its particles, and the data set's other snapshots have theirs"
              : "it comes with its particles, and the data set has only catalogues",
          "Load it into a data set of its own. Its haloes have the same ids there.");
    }
    requireParametersOf(known);
  }

  /**
   * Fails if a part of a loaded snapshot's files, such as its catalogue alone, is of another run.
   */
  public void requireOwn(SimulationRecord part) {
    if (part.boxSize != 0 && boxSize != 0 && !areClose(part.boxSize, boxSize)) {
      throw part.otherRun("box size", part.box(), box());
    }
    part.requireParametersOf(parameters);
  }

  private void requireParametersOf(Map<String, String> known) {
    parameters.forEach((name, value) -> {
      String theirs = Objects.requireNonNullElse(known.get(name), value);
      if (!value.equals(theirs)) {
        throw otherRun(name, value, theirs);
      }
    });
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
}
