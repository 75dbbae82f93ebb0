package org.accrete.server.routes;

import java.nio.file.Path;
import java.util.ArrayList;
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
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.wire.Codec;
import org.accrete.formats.InputFiles;
import org.accrete.formats.simulation.SimulationSurvey;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.formats.simulation.SnapshotSelection;
import org.accrete.server.backup.BackupReader;
import org.accrete.server.routes.LoadSources.Opened;
import org.accrete.server.routes.LoadTask.Backup;
import org.accrete.server.routes.LoadTask.EmptyInputs;
import org.accrete.server.routes.LoadTask.Generator;
import org.accrete.server.routes.LoadTask.Input;
import org.accrete.server.routes.LoadTask.NoRows;
import org.accrete.server.routes.LoadTask.Omissions;
import org.accrete.server.routes.LoadTask.Origin;
import org.accrete.server.routes.LoadTask.Place;
import org.accrete.server.routes.LoadTask.SimulationOutput;
import org.accrete.server.security.AllowedFolders;
import org.accrete.workloads.GeneratorSpec;

/** Cuts generators, server-side files, simulations and backups into {@link LoadTask}s. */
final class LoadTaskPlanner {
  /** As many of a load's tasks carry its {@link Omissions} as fit in about this much room. */
  private static final int OMISSIONS_BYTES = 1 << 20;

  /** A load with omissions has at least so many tasks, so that other nodes are asked about them. */
  private static final int FEWEST_TASKS = 8;

  private final NodeId self;
  private final AllowedFolders allowed;
  private final LoadSources sources;
  private final LoadTaskReader reader;

  LoadTaskPlanner(NodeId self, AllowedFolders allowed) {
    sources = new LoadSources(allowed);
    reader = new LoadTaskReader(self, allowed, sources);
    this.self = self;
    this.allowed = allowed;
  }

  /** It shares the files that planning has opened. */
  LoadTaskReader reader() {
    return reader;
  }

  LoadApi.Source plan(GeneratorSpec spec) {
    return plan(List.of(new Generator(spec)), LoadApi.Share.WHOLE);
  }

  LoadApi.Source plan(LoadApi.Simulation given) {
    String folder = allowed.check(Path.of(given.folder())).toString();
    LoadApi.Simulation simulation =
        given.withoutReplaced(() ->
            SimulationListing.find(
                    folder,
                    SnapshotSelection.of(given.chosen(), given.readsOnlyCatalogues()),
                    allowed)
                .stream()
                .map(SnapshotFiles::number)
                .toList());
    String opening = UUID.randomUUID().toString();
    boolean everyByte = Boolean.TRUE.equals(simulation.compareEveryByte());
    SimulationSurvey survey =
        SimulationSurvey.of(
                Path.of(folder),
                simulation.chosen(),
                simulation.types(),
                simulation.fields(),
                simulation.skipSnapshots(),
                simulation.recorded(),
                simulation.scaleFactors())
            .statingSameRun(simulation.sameRun())
            .readingOnlyCatalogues(simulation.cataloguesOnly());
    SnapshotSelection selection = survey.selection();
    List<SnapshotFiles> found = SimulationListing.find(folder, selection, allowed);
    Consumer<Path> permitSkipped = file -> SimulationListing.permitSkipped(file, allowed);
    List<SnapshotFiles> read =
        survey.withLoaded(found, simulation.appendedTo(), allowed, allowed::check, permitSkipped);
    List<Origin> origins =
        read.stream()
            .<Origin>map(files -> new SimulationOutput(files, everyByte, opening))
            .toList();
    List<Opened> opened = openAll(origins);
    Optional<SimulationSurvey.Outcome> outcome =
        survey.outcome(
            read,
            IntStream.range(0, read.size())
                .parallel()
                .mapToObj(index -> read.get(index).describe(opened.get(index).versions()))
                .toList(),
            opened.stream().map(Opened::sources).toList(),
            simulation.appendedTo(),
            allowed,
            permitSkipped);
    Optional<SimulationLoad> load = outcome.map(SimulationSurvey.Outcome::load);
    LoadApi.Source source =
        plan(
            outcome.isPresent() ? origins : List.of(),
            outcome.isPresent() ? opened : List.of(),
            outcome.map(SimulationSurvey.Outcome::leftOut).orElse(Set.of()),
            Optional.of(SimulationListing.of(folder, selection, found, opening, allowed)),
            LoadApi.Share.WHOLE);
    return load.isPresent() && source.relations().isEmpty()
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
                files.share() != null,
                opening));
      }
    }
    LoadApi.Source source =
        plan(origins, Objects.requireNonNullElse(files.share(), LoadApi.Share.WHOLE));
    if (source.relations().isEmpty()) {
      String problem = " holds none of the program's .input relations";
      throw files.share() == null
          ? Refusal.badRequest(files.folder() + problem)
          : new Refusal(Refusal.Kind.NOT_FOUND, files.folder() + " on node " + self + problem);
    }
    List<String> found = source.relations().stream().map(Schema::name).toList();
    List<String> leftOut =
        inputs.stream().map(Relation::name).filter(name -> !found.contains(name)).toList();
    return new LoadApi.Source(
        source.relations(),
        source.tasks(),
        leftOut,
        files.share() == null ? null : withoutColumns(origins));
  }

  private Map<Integer, String> withoutColumns(List<Origin> origins) {
    Map<Integer, String> errors = new HashMap<>();
    for (int origin = 0; origin < origins.size(); origin++) {
      Opened found = sources.open(origins.get(origin));
      if (found.sources().isEmpty() || found.lackOfColumns().isPresent()) {
        errors.put(origin, found.lackOfColumns().map(InputError::getMessage).orElse(""));
      }
    }
    return errors;
  }

  LoadApi.Source plan(BackupApi.Restore restore) {
    LoadApi.Source source =
        plan(
            List.of(new Backup(restore.folder(), UUID.randomUUID().toString())),
            LoadApi.Share.WHOLE);
    BackupApi.Manifest manifest =
        BackupReader.manifest(allowed.check(Path.of(restore.folder())), allowed);
    List<Schema> stored = manifest.relations().stream().map(BackupApi.Relation::schema).toList();
    return new LoadApi.Source(stored, source.tasks(), source.leftOut());
  }

  private List<Opened> openAll(List<Origin> origins) {
    return origins.parallelStream().map(sources::open).toList();
  }

  private LoadApi.Source plan(List<Origin> origins, LoadApi.Share share) {
    if (share.index() < 0 || share.index() >= share.count()) {
      throw Refusal.badRequest("a share's index must be at least 0, and less than its count");
    }
    return plan(origins, openAll(origins), Set.of(), Optional.empty(), share);
  }

  private LoadApi.Source plan(
      List<Origin> origins,
      List<Opened> opened,
      Set<RelationSchema> leftOut,
      Optional<SimulationListing> simulation,
      LoadApi.Share share) {
    requireWholeRelations(origins, opened);
    Map<RelationSchema, Long> totals = new LinkedHashMap<>();
    opened.stream()
        .flatMap(each -> each.sources().stream())
        .filter(source -> !leftOut.contains(source.schema()))
        .forEach(source ->
            totals.merge(source.schema().in(Map.of()), (long) source.splits(), Long::sum));
    if (totals.values().stream().anyMatch(total -> total > LoadTask.MAX_SPLITS / share.count())) {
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
        RelationSchema declared = source.schema().in(Map.of());
        int total = totals.getOrDefault(declared, 0L).intValue();
        int splits = leftOut.contains(source.schema()) ? 0 : source.splits();
        for (int index = 0; index < splits; index++) {
          int number = numbered.merge(declared, 1, Integer::sum) - 1;
          Place place = new Place(number * share.count() + share.index(), total * share.count());
          boolean carries = carriers.nextDouble() * bytesIfInEveryTask <= OMISSIONS_BYTES;
          tasks.add(
              new LoadTask(
                      origins.get(origin),
                      self,
                      found.fingerprint(),
                      relation,
                      index,
                      place,
                      carries ? omissions : Omissions.NONE)
                  .encode());
        }
      }
    }
    LoadTask check =
        new LoadTask(
            new NoRows(), self, FileFingerprint.OF_NO_FILES, 0, 0, new Place(0, 1), omissions);
    while (tasks.size() < FEWEST_TASKS && !omissions.equals(Omissions.NONE)) {
      tasks.add(check.encode());
    }
    List<RelationSchema> relations =
        RelationSchema.distinct(
            opened.stream()
                .flatMap(each -> each.sources().stream())
                .map(RowSource::schema)
                .filter(schema -> !leftOut.contains(schema)));
    return new LoadApi.Source(Schema.of(relations, Optional.empty()), tasks, List.of());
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
            inputs.getFirst().isShare(),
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
}
