package org.accrete.server.routes;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.LoadApi;
import org.accrete.client.api.Schema;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.BlockOrigin;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.formats.InputFiles;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.simulation.SimulationSurvey;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.formats.simulation.SnapshotSelection;
import org.accrete.server.backup.BackupReader;
import org.accrete.server.security.AllowedFolders;
import org.accrete.workloads.GeneratorSpec;
import org.jspecify.annotations.Nullable;

/**
 * Cuts generators, server-side files, simulations and backups into tasks. A task describes its rows
 * completely, so any node can run it, or run it again after another was lost. It comes back from a
 * client, so nothing in it is trusted.
 */
final class LoadTaskPlanner {
  private static final int MAX_SPLITS = 1 << 20;

  /** So that a block's number says which split to read again, if a clustered load loses it. */
  static final int BLOCKS_PER_SPLIT = Integer.MAX_VALUE / MAX_SPLITS;

  /** A simulation has hundreds of snapshots, each of which is sampled. */
  private static final int SAMPLES_PER_SNAPSHOT = 4;

  private static final int SAMPLES_PER_INPUT = 64;

  private static final long MOST_GENERATOR_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** As many of a load's tasks carry its {@link Omissions} as fit in about this much room. */
  private static final int OMISSIONS_BYTES = 1 << 20;

  /** A load with omissions has at least so many tasks, so that other nodes are asked about them. */
  private static final int FEWEST_TASKS = 8;

  /** Where the rows of one or more relations come from. */
  sealed interface Origin {}

  /** A generator's relations. */
  record Generator(GeneratorSpec spec) implements Origin {}

  /** One {@code .input} directive. {@code opening} keeps two loads from sharing a file listing. */
  record Input(
      String folder,
      RelationSchema schema,
      Map<String, String> options,
      boolean compareEveryByte,
      String opening)
      implements Origin {}

  /** One snapshot of a simulation, so that a node opens only the snapshots that it reads. */
  record SimulationOutput(SnapshotFiles files, boolean compareEveryByte, String opening)
      implements Origin {}

  /** The relations of a backup. */
  record Backup(String folder, String opening) implements Origin {}

  /** For a task that only carries {@link Omissions}. */
  record NoRows() implements Origin {
    static final RowSource SOURCE = new SplitRows(RelationSchema.ofNumbers(""), List.of(_ -> {}));
  }

  /**
   * Where the planning node found nothing to read, so that no task compares the files there.
   *
   * @param simulation which has no other snapshots
   */
  record Omissions(Optional<EmptyInputs> empty, Optional<SimulationListing> simulation) {
    static final Omissions NONE = new Omissions(Optional.empty(), Optional.empty());
  }

  /** Inputs that have no rows. What they share is said once, so that very many fit in a task. */
  record EmptyInputs(String folder, List<Directive> directives, String opening) {
    record Directive(RelationSchema schema, Map<String, String> options) {}

    List<Input> inputs() {
      return directives.stream()
          .map(each -> new Input(folder, each.schema(), each.options(), false, opening))
          .toList();
    }
  }

  /**
   * What a task says: which split of which of an origin's relations to read.
   *
   * @param files as they were seen by {@code issuer}, the node that gave out the task
   * @param place the split's number among all of its relation's in this load
   */
  record TaskDescriptor(
      Origin origin,
      NodeId issuer,
      FileFingerprint files,
      int relation,
      int index,
      BlockOrigin place,
      Omissions omissions) {}

  /**
   * A task that is ready to be read.
   *
   * @param mostBlocks it numbers its blocks from its split's number times this
   */
  record Split(RowSource source, int index, BlockOrigin place, int mostBlocks) {
    String relation() {
      return source.schema().relation();
    }

    /**
     * One block, with half as much again for growing and writing it, its symbols, and its reader.
     */
    long heapBytes() {
      List<Type> types = source.schema().types();
      long values = (long) source.mostBlockRows(index) * types.size();
      return values * Long.BYTES * 3 / 2
          + (types.contains(Type.SYMBOL) ? 2 * BlockBuilder.MOST_SYMBOL_BYTES : 0)
          + source.heapBytes(index);
    }

    void read(Consumer<RowBlock> blocks) {
      source.read(index, blocks);
    }
  }

  /** {@code name} says which files these are, for an error. */
  private record Opened(
      List<RowSource> sources, String name, InputVersions versions, FileFingerprint fingerprint) {
    boolean isEmpty() {
      return sources.stream().allMatch(source -> source.splits() == 0);
    }
  }

  /** Opens an origin once, however many tasks ask at the same time: it may read every file. */
  private final class LazySource {
    private @Nullable Opened opened;

    synchronized void forget(Opened stale) {
      if (stale.equals(opened)) {
        opened = null;
      }
    }

    synchronized Opened of(Origin origin) {
      if (opened == null) {
        opened =
            switch (origin) {
              case Generator(GeneratorSpec spec) -> withoutFiles(spec.sources());
              case NoRows() -> withoutFiles(List.of(NoRows.SOURCE));
              case Input input -> openFiles(input);
              case SimulationOutput snapshot -> openSnapshot(snapshot);
              case Backup backup -> openBackup(backup);
            };
      }
      return opened;
    }
  }

  private final NodeId self;
  private final AllowedFolders allowed;
  private final LruCache<Origin, LazySource> lazySources = new LruCache<>();

  /** Hashes of the omissions that hold here too. Checking them may open many files. */
  private final LruCache<Long, Boolean> agreed = new LruCache<>();

  /** A large generator keeps tens of megabytes, for as long as it is here. */
  private final LruCache<GeneratorSpec, LazySource> generators =
      new LruCache<>(GeneratorSpec::heapBytes, MOST_GENERATOR_BYTES);

  LoadTaskPlanner(NodeId self, AllowedFolders allowed) {
    this.self = self;
    this.allowed = allowed;
  }

  LoadApi.Source plan(GeneratorSpec spec) {
    return plan(List.of(new Generator(spec)));
  }

  LoadApi.Source plan(LoadApi.Simulation simulation) {
    String opening = UUID.randomUUID().toString();
    boolean everyByte = Boolean.TRUE.equals(simulation.compareEveryByte());
    String folder = allowed.check(Path.of(simulation.folder())).toString();
    SimulationSurvey survey =
        SimulationSurvey.of(
            Path.of(folder),
            simulation.chosen(),
            simulation.types(),
            simulation.fields(),
            simulation.skipSnapshots(),
            simulation.recorded(),
            simulation.scaleFactors());
    SnapshotSelection selection = survey.selection();
    List<SnapshotFiles> found = SimulationListing.find(folder, selection, allowed);
    List<Origin> origins =
        found.stream()
            .<Origin>map(files -> new SimulationOutput(files, everyByte, opening))
            .toList();
    List<Opened> opened = openAll(origins);
    List<SimulationRecord> added =
        IntStream.range(0, found.size())
            .parallel()
            .mapToObj(index -> found.get(index).describe(opened.get(index).versions()))
            .toList();
    Optional<SimulationLoad> load = SimulationListing.load(survey, added, allowed);
    LoadApi.Source source =
        plan(
            origins,
            opened,
            load.map(each ->
                    survey.leftOut(
                        found,
                        opened.stream().map(Opened::sources).toList(),
                        each,
                        simulation.appendedTo()))
                .orElse(Set.of()),
            Optional.of(SimulationListing.of(folder, selection, found, opening, allowed)));
    return load.isPresent() && found.isEmpty()
        ? source.of(List.of(SimulationSurvey.NO_SNAPSHOTS.schema()), load)
        : source.from(load);
  }

  LoadApi.Source plan(LoadApi.ServerFiles files) {
    QueryRequest.checkProgram(files.schema().name(), files.schema().text());
    String opening = UUID.randomUUID().toString();
    List<Origin> origins = new ArrayList<>();
    List<Relation> inputs = ProgramLinker.compile(files.schema()).inputs();
    for (Relation input : inputs) {
      List<String> columns = input.columns().stream().map(Relation.Column::name).toList();
      RelationSchema schema = new RelationSchema(input.name(), columns, input.types());
      for (IoDirective directive : IoDirective.ofFiles(input.inputs())) {
        origins.add(
            new Input(
                files.folder(),
                schema,
                directive.parameters(),
                Boolean.TRUE.equals(files.compareEveryByte()),
                opening));
      }
    }
    LoadApi.Source source = plan(origins);
    if (source.relations().isEmpty()) {
      throw Refusal.badRequest(files.folder() + " holds none of the program's .input relations");
    }
    List<String> found = source.relations().stream().map(Schema::name).toList();
    List<String> leftOut =
        inputs.stream().map(Relation::name).filter(name -> !found.contains(name)).toList();
    return new LoadApi.Source(source.relations(), source.tasks(), leftOut);
  }

  LoadApi.Source plan(BackupApi.Restore restore) {
    LoadApi.Source source =
        plan(List.of(new Backup(restore.folder(), UUID.randomUUID().toString())));
    BackupApi.Manifest manifest =
        BackupReader.manifest(allowed.check(Path.of(restore.folder())), allowed);
    return source.from(
        Schema.originOf(manifest.relations().stream().map(BackupApi.Relation::schema).toList()));
  }

  private List<Opened> openAll(List<Origin> origins) {
    return origins.parallelStream().map(this::open).toList();
  }

  private LoadApi.Source plan(List<Origin> origins) {
    return plan(origins, openAll(origins), Set.of(), Optional.empty());
  }

  private LoadApi.Source plan(
      List<Origin> origins,
      List<Opened> opened,
      Set<RelationSchema> leftOut,
      Optional<SimulationListing> simulation) {
    requireWholeRelations(origins, opened);
    Map<RelationSchema, Long> totals = new LinkedHashMap<>();
    opened.stream()
        .flatMap(each -> each.sources().stream())
        .filter(source -> !leftOut.contains(source.schema()))
        .forEach(source -> totals.merge(source.schema(), (long) source.splits(), Long::sum));
    if (totals.values().stream().anyMatch(total -> total > MAX_SPLITS)) {
      throw Refusal.badRequest("that is too much for one load; append it in pieces");
    }
    Omissions omissions = new Omissions(emptyInputs(origins, opened), simulation);
    long bytesIfInEveryTask =
        Codec.encode(Omissions.class, omissions).length
            * totals.values().stream().mapToLong(total -> total).sum();
    // A client gives a node a run of tasks, or every nth. A random choice reaches it either way.
    Random carriers = new Random(0);
    Map<RelationSchema, Integer> numbered = new HashMap<>();
    List<LoadApi.Task> tasks = new ArrayList<>();
    for (int origin = 0; origin < origins.size(); origin++) {
      Opened found = opened.get(origin);
      for (int relation = 0; relation < found.sources().size(); relation++) {
        RowSource source = found.sources().get(relation);
        int total = totals.getOrDefault(source.schema(), 0L).intValue();
        int splits = leftOut.contains(source.schema()) ? 0 : source.splits();
        for (int index = 0; index < splits; index++) {
          BlockOrigin place =
              new BlockOrigin(numbered.merge(source.schema(), 1, Integer::sum) - 1, total);
          boolean carries = carriers.nextDouble() * bytesIfInEveryTask <= OMISSIONS_BYTES;
          tasks.add(
              task(
                  new TaskDescriptor(
                      origins.get(origin),
                      self,
                      found.fingerprint(),
                      relation,
                      index,
                      place,
                      carries ? omissions : Omissions.NONE)));
        }
      }
    }
    TaskDescriptor check =
        new TaskDescriptor(
            new NoRows(), self, FileFingerprint.OF_NO_FILES, 0, 0, BlockOrigin.UNKNOWN, omissions);
    while (tasks.size() < FEWEST_TASKS && !omissions.equals(Omissions.NONE)) {
      tasks.add(task(check));
    }
    return new LoadApi.Source(totals.keySet().stream().map(Schema::of).toList(), tasks, List.of());
  }

  private static Optional<EmptyInputs> emptyInputs(List<Origin> origins, List<Opened> opened) {
    List<Input> inputs = new ArrayList<>();
    for (int origin = 0; origin < origins.size(); origin++) {
      if (origins.get(origin) instanceof Input input && opened.get(origin).isEmpty()) {
        inputs.add(input);
      }
    }
    if (inputs.isEmpty()) {
      return Optional.empty();
    }
    EmptyInputs empty =
        new EmptyInputs(
            inputs.getFirst().folder(),
            inputs.stream()
                .map(each -> new EmptyInputs.Directive(each.schema(), each.options()))
                .toList(),
            inputs.getFirst().opening());
    if (Codec.encode(EmptyInputs.class, empty).length > OMISSIONS_BYTES) {
      throw Refusal.badRequest(
          inputs.size()
              + " inputs are missing or empty, too many to compare between nodes; leave them out");
    }
    return Optional.of(empty);
  }

  /** A relation may have no files at all, but not lack those of only some of its directives. */
  private static void requireWholeRelations(List<Origin> origins, List<Opened> opened) {
    Set<RelationSchema> found =
        opened.stream()
            .flatMap(each -> each.sources().stream())
            .map(RowSource::schema)
            .collect(Collectors.toSet());
    for (int origin = 0; origin < origins.size(); origin++) {
      if (origins.get(origin) instanceof Input input
          && opened.get(origin).sources().isEmpty()
          && found.contains(input.schema())) {
        throw InputFiles.partlyMissing(Path.of(input.folder()), input.schema(), input.options());
      }
    }
  }

  /** What a generator's task holds while it runs, even if the cache has let go of it. */
  static long generatorBytes(LoadApi.Task task) {
    return descriptor(task).origin() instanceof Generator(GeneratorSpec spec)
        ? spec.heapBytes()
        : 0;
  }

  Split open(LoadApi.Task task) {
    TaskDescriptor descriptor = descriptor(task);
    Opened found = open(descriptor.origin());
    found.fingerprint().mustMatch(descriptor.files(), which(found.name(), descriptor));
    agreed.get(
        Hashing.bytes(Codec.encode(Omissions.class, descriptor.omissions())),
        () -> {
          requireSameOmissions(descriptor);
          return true;
        });
    RowSource source =
        found.sources().stream()
            .skip(descriptor.relation())
            .findFirst()
            .filter(rows -> descriptor.index() >= 0 && descriptor.index() < rows.splits())
            .orElseThrow(LoadTaskPlanner::notATask);
    // A restore is never clustered, and nobody can cut a backup's files smaller.
    int mostBlocks =
        descriptor.origin() instanceof Backup
            ? Integer.MAX_VALUE / descriptor.place().splits()
            : BLOCKS_PER_SPLIT;
    return new Split(source, descriptor.index(), descriptor.place(), mostBlocks);
  }

  /** Only compares what the task's issuer left out, for a source that has nothing to load. */
  void check(LoadApi.Task task) {
    requireSameOmissions(descriptor(task));
  }

  private void requireSameOmissions(TaskDescriptor task) {
    for (Input input : task.omissions().empty().map(EmptyInputs::inputs).orElse(List.of())) {
      Opened here = openFiles(input);
      if (!here.isEmpty()) {
        throw FileFingerprint.differ(which(here.name(), task), "number or size");
      }
    }
    Optional<SimulationListing> simulation = task.omissions().simulation();
    if (simulation.isPresent() && !simulation.get().holdsHere(allowed)) {
      throw FileFingerprint.differ(
          which(simulation.get().folder(), task), "their snapshots or catalogues");
    }
  }

  private String which(String files, TaskDescriptor task) {
    return "the files of %s on nodes %s and %s".formatted(files, self, task.issuer());
  }

  private Opened open(Origin origin) {
    LazySource source = lazySource(origin);
    Opened found = source.of(origin);
    if (found.versions().seemCurrent()) {
      return found;
    }
    // The files may only have been touched. Their new fingerprint will tell.
    source.forget(found);
    return source.of(origin);
  }

  private synchronized LazySource lazySource(Origin origin) {
    return origin instanceof Generator(GeneratorSpec spec)
        ? generators.get(spec, LazySource::new)
        : lazySources.get(origin, LazySource::new);
  }

  private Opened withoutFiles(List<RowSource> sources) {
    return new Opened(
        sources, "no input", new InputVersions(List.of(), allowed), FileFingerprint.OF_NO_FILES);
  }

  private Opened openFiles(Input input) {
    Path folder = allowed.check(Path.of(input.folder()));
    Path pattern = folder.resolve(input.options().getOrDefault("filename", ""));
    allowed.checkPattern(pattern);
    List<Path> files = list(folder, input, pattern);
    InputVersions versions;
    try {
      versions = new InputVersions(files, allowed);
    } catch (Refusal refusal) {
      // A pattern can lead through a link, and what it matches there must not be named.
      throw input.options().containsKey("filename") ? allowed.outside(pattern) : refusal;
    }
    return new Opened(
        files.isEmpty()
            ? List.of()
            : List.of(InputFiles.open(files, input.schema(), input.options(), versions)),
        input.schema().relation() + " in " + input.folder(),
        versions,
        FileFingerprint.of(files, versions, SAMPLES_PER_INPUT, input.compareEveryByte()));
  }

  /** A pattern can lead through a link, and an error must not name what is there. */
  private List<Path> list(Path folder, Input input, Path pattern) {
    try {
      return InputFiles.files(folder, input.schema(), input.options());
    } catch (InputError error) {
      Path parent = folder.resolve(error.file()).getParent();
      try {
        if (parent != null && Files.exists(parent)) {
          allowed.check(parent);
        }
      } catch (Refusal refusal) {
        throw allowed.outside(pattern);
      }
      throw error;
    }
  }

  private Opened openSnapshot(SimulationOutput snapshot) {
    List<Path> files = snapshot.files().paths();
    InputVersions versions = new InputVersions(files, allowed);
    return new Opened(
        snapshot.files().sources(versions),
        "snapshot " + snapshot.files().number(),
        versions,
        FileFingerprint.of(files, versions, SAMPLES_PER_SNAPSHOT, snapshot.compareEveryByte()));
  }

  /** The manifest holds a digest of every other file, so nodes need only compare manifests. */
  private Opened openBackup(Backup backup) {
    Path folder = allowed.check(Path.of(backup.folder()));
    List<Path> manifest = List.of(BackupReader.manifestFile(folder));
    InputVersions versions = new InputVersions(manifest, allowed);
    return new Opened(
        versions.call(() -> BackupReader.open(folder, allowed)),
        "the backup in " + folder,
        versions,
        FileFingerprint.of(manifest, versions, 1, true));
  }

  private static LoadApi.Task task(TaskDescriptor descriptor) {
    return new LoadApi.Task(
        Base64.getEncoder().encodeToString(Codec.encode(TaskDescriptor.class, descriptor)));
  }

  private static TaskDescriptor descriptor(LoadApi.Task task) {
    try {
      TaskDescriptor descriptor =
          Codec.decode(TaskDescriptor.class, Base64.getDecoder().decode(task.task()));

      Objects.checkIndex(
          descriptor.place().split(), Math.min(descriptor.place().splits(), MAX_SPLITS));
      return descriptor;
    } catch (MalformedMessage | IndexOutOfBoundsException e) {
      throw notATask();
    }
  }

  private static Refusal notATask() {
    return Refusal.badRequest("that is not a task that /api/v1/sources gave out");
  }
}
