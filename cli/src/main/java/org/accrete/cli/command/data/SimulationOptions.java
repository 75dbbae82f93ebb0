package org.accrete.cli.command.data;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.LoadedSnapshots;
import org.accrete.client.Loader;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.LoadApi;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.formats.simulation.SimulationFolder;
import org.accrete.formats.simulation.SimulationSurvey;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.formats.simulation.SnapshotSelection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code load --simulation}, and the load that they ask for. */
final class SimulationOptions {
  @Option(
      names = "--simulation",
      paramLabel = "FOLDER",
      description =
          "Load the snapshots and group catalogues that GADGET-4, AREPO or SWIFT wrote here.")
  private @Nullable Path folder;

  @Option(
      names = "--snapshots",
      paramLabel = "LIST",
      description = "Only these snapshots of the simulation, such as 0-52,54.")
  private @Nullable String snapshots;

  @Option(
      names = "--types",
      paramLabel = "TYPE",
      split = ",",
      description = "Only these particle types of the simulation, such as 1,4. Default: all.")
  private List<Integer> types = new ArrayList<>();

  @Option(
      names = "--fields",
      paramLabel = "FIELD",
      split = ",",
      description =
          "Also load these fields of the simulation, such as 'Group/*,PartType1/Coordinates'."
              + " With --append, the snapshots that are loaded gain them too.")
  private List<String> fields = new ArrayList<>();

  @Option(
      names = "--same-run",
      description =
          "The snapshots are of the data set's run. Needed only if their files cannot show that.")
  private boolean sameRun;

  @Option(
      names = "--catalogues-only",
      description = "Load no particles. A folder that has none needs no option.")
  private boolean cataloguesOnly;

  boolean given() {
    if (folder == null
        && (cataloguesOnly
            || sameRun
            || snapshots != null
            || !types.isEmpty()
            || !fields.isEmpty())) {
      throw CommandFailure.badInput(
          "--catalogues-only, --same-run, --fields, --snapshots and --types go with --simulation"
              + " FOLDER.");
    }
    return folder != null;
  }

  /** What to ask for, given the data set that is added to. */
  LoadApi.Simulation request(Optional<DatasetInfo> existing, boolean replace, Client client) {
    Optional<SimulationRecord> recorded = existing.map(DatasetInfo::simulation);
    Map<Integer, Double> unrecorded =
        existing
            .filter(_ -> recorded.isEmpty() && !replace)
            .map(dataset -> LoadedSnapshots.of(dataset, client))
            .orElse(Map.of());

    return new LoadApi.Simulation(
        Objects.requireNonNull(folder).toAbsolutePath().normalize().toString(),
        null,
        null,
        snapshots,
        recorded.map(SimulationRecord::numbers).orElse(List.copyOf(unrecorded.keySet())),
        existing.stream()
            .flatMap(dataset -> dataset.relations().stream())
            .filter(relation -> recorded.isEmpty() || relation.origin().followsSimulation())
            .collect(Collectors.toMap(DatasetInfo.Stored::name, DatasetInfo.Stored::loadedRows)),
        recorded.orElse(null),
        unrecorded,
        types,
        fields,
        null,
        replace,
        sameRun,
        cataloguesOnly);
  }

  /**
   * Has the nodes read the simulation, or reads it here if they may not.
   *
   * @return empty if there is nothing to add
   */
  static Optional<DatasetInfo> load(
      Loader loader, LoadApi.Simulation given, boolean onlyOnNodes, Terminal terminal) {
    try {
      return loader.readOnNodes(given);
    } catch (ClusterError error) {
      if (onlyOnNodes || error.kind() != ErrorResponse.Kind.FORBIDDEN) {
        throw error;
      }
    }
    terminal.note(
        "Reading the files on this machine. Nodes that --allow the folder read it in parallel.");
    LoadApi.Simulation request =
        given.withoutReplaced(() ->
            SimulationFolder.find(
                    Path.of(given.folder()),
                    SnapshotSelection.of(given.chosen(), given.readsOnlyCatalogues()),
                    _ -> {})
                .stream()
                .map(SnapshotFiles::number)
                .toList());
    return SimulationSurvey.of(
            Path.of(request.folder()),
            request.chosen(),
            request.types(),
            request.fields(),
            request.skipSnapshots(),
            request.recorded(),
            request.scaleFactors())
        .statingSameRun(request.sameRun())
        .readingOnlyCatalogues(request.cataloguesOnly())
        .open(request.appendedTo())
        .map(rows -> loader.upload(rows.sources(), Optional.of(rows.simulation())));
  }
}
