package org.accrete.control.query;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.control.data.DatasetManager;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SnapshotList;

/**
 * Binds each {@code .input r(snapshots_of="member")} to the {@code scale} of the very data set that
 * {@code member} is read from, if that has a record of its simulation. Otherwise it has no rows.
 * With {@code relation}, it takes another of that simulation's relations.
 *
 * @param binding of these inputs, and of the program's others
 * @param notes the gaps in those snapshots, and in the fields that the query reads
 */
record RecordedSnapshots(CompiledQuery.Binding binding, List<String> notes) {
  /** The measurements of haloes that a simulation gives for each of its snapshots, or for none. */
  private static final Set<String> MEASURED = Set.of("stellar", "velocity");

  /** Binds all of a query's inputs, to the data sets as {@code datasets} gives them. */
  static RecordedSnapshots bind(
      CompiledQuery compiled,
      QueryRequest request,
      Function<String, DatasetEntry> datasets,
      Catalogue state) {
    Program program = compiled.program();
    Optional<DatasetEntry> usual = request.dataset().map(datasets);
    CompiledQuery.Binding others = compiled.bind(usual, datasets, state);
    Set<Recipe.Input> read = new LinkedHashSet<>(others.read());
    Set<String> needed = program.neededRelations();
    StoredInputs stored = new StoredInputs(others.tables(), state);
    List<String> unbound = new ArrayList<>(others.unbound());
    List<String> notes = new ArrayList<>();
    for (Relation input : program.relations()) {
      List<Optional<DatasetEntry>> origins =
          input.inputs().stream()
              .flatMap(directive -> directive.snapshotsOf().stream())
              .flatMap(particles -> program.find(particles).filter(Relation::isInput).stream())
              .map(particles ->
                  simulationOf(compiled.sourcesOf(particles, usual, datasets), datasets))
              .distinct()
              .toList();
      String wanted =
          input.inputs().stream()
              .filter(directive -> directive.snapshotsOf().isPresent())
              .flatMap(directive -> Stream.ofNullable(directive.parameters().get("relation")))
              .findFirst()
              .orElse(SimulationLoad.SCALE);
      boolean isScale = wanted.equals(SimulationLoad.SCALE);
      Optional<DatasetEntry> origin = origins.size() == 1 ? origins.getFirst() : Optional.empty();
      Optional<DatasetEntry.StoredRelation> found =
          origin
              .flatMap(dataset -> dataset.find(wanted))
              .filter(rows -> isScale || rows.origin().losesSnapshots());
      if (needed.contains(input.name()) && found.isPresent()) {
        DatasetEntry dataset = origin.orElseThrow();
        DatasetManager.checkSchema(
            dataset.name(), found.get().schema(), CompiledQuery.schema(input, input.types()));
        stored.add(input.name(), found.get());
        read.add(new Recipe.Input(dataset.name(), wanted, found.get().version()));
        note(dataset).filter(_ -> isScale).ifPresent(notes::add);
      } else if (needed.contains(input.name()) && !origins.isEmpty()) {
        unbound.add(input.name());
      }
    }
    others
        .read()
        .forEach(input ->
            noteOfField(datasets.apply(input.dataset()), input.relation()).ifPresent(notes::add));
    return new RecordedSnapshots(
        new CompiledQuery.Binding(stored.ids(), List.copyOf(read), List.copyOf(unbound)),
        notes.stream().distinct().toList());
  }

  private static Optional<DatasetEntry> simulationOf(
      List<CompiledQuery.Source> sources, Function<String, DatasetEntry> datasets) {
    if (sources.stream().distinct().count() != 1) {
      return Optional.empty();
    }
    String relation = sources.getFirst().stored().name();
    DatasetEntry dataset = datasets.apply(sources.getFirst().dataset());
    return dataset
        .simulation()
        .filter(run -> run.describes(relation) || MEASURED.contains(relation))
        .flatMap(_ -> dataset.find(SimulationLoad.SCALE))
        .map(_ -> dataset);
  }

  private static Optional<String> noteOfField(DatasetEntry dataset, String relation) {
    return dataset
        .simulation()
        .map(run -> run.lacking().get(relation))
        .map(lacking ->
            NameLimit.shortened(
                "%s in %s was not loaded for these snapshots, so it has no rows there: %s."
                    .formatted(relation, dataset.name(), lacking),
                QueryOutcome.LONGEST_REASON));
  }

  private static Optional<String> note(DatasetEntry dataset) {
    SnapshotList gaps = dataset.simulation().orElseThrow().gaps();
    return gaps.ranges().isEmpty()
        ? Optional.empty()
        : Optional.of(
            NameLimit.shortened(
                "Each gap in the snapshots of %s was bridged: the snapshots on its two sides were taken to follow each other. These are not loaded: %s."
                    .formatted(dataset.name(), gaps),
                QueryOutcome.LONGEST_REASON));
  }
}
