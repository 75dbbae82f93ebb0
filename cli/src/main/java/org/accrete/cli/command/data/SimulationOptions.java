package org.accrete.cli.command.data;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.ClusterError;
import org.accrete.client.Loader;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.LoadApi;
import org.accrete.formats.simulation.SimulationFolder;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.formats.simulation.SnapshotSelection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code load --simulation}, and the load that they ask for. */
final class SimulationOptions {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

  @Option(
      names = "--simulation",
      paramLabel = "FOLDER",
      description =
          "Load the snapshots and group catalogues that GADGET-4, AREPO or SWIFT wrote here.")
  private @Nullable Path folder;

  @Option(
      names = "--snapshots",
      paramLabel = "FIRST-LAST",
      description = "Only these snapshots of the simulation.")
  private @Nullable String snapshots;

  @Option(
      names = "--types",
      paramLabel = "TYPE",
      split = ",",
      description = "Only these particle types of the simulation, such as 1,4. Default: all.")
  private List<Integer> types = new ArrayList<>();

  boolean given() {
    if (folder == null && (snapshots != null || !types.isEmpty())) {
      throw CommandFailure.badInput("--snapshots and --types go with --simulation FOLDER.");
    }
    return folder != null;
  }

  /**
   * Has the nodes read the simulation, or reads it here if they may not.
   *
   * @param loaded the snapshots to leave out
   * @param stored the data set's relations and their numbers of rows
   * @return empty if no others are selected
   */
  Optional<DatasetInfo> load(
      Loader loader,
      List<Integer> loaded,
      Map<String, Long> stored,
      boolean onlyOnNodes,
      Terminal terminal) {
    Path path = Objects.requireNonNull(folder).toAbsolutePath().normalize();
    LoadApi.Simulation request = request(path, loaded, stored);
    try {
      return loader.readOnNodes(request);
    } catch (ClusterError error) {
      if (onlyOnNodes || error.kind() != ErrorResponse.Kind.FORBIDDEN) {
        throw error;
      }
    }
    SnapshotSelection selection =
        SnapshotSelection.of(request.firstSnapshot(), request.lastSnapshot(), loaded, types);
    List<SnapshotFiles> files = SimulationFolder.find(path, selection, _ -> {});
    if (files.isEmpty()) {
      return Optional.empty();
    }
    terminal.note(
        "Reading the files on this machine. Nodes that --allow the folder read it in parallel.");
    return Optional.of(loader.upload(SnapshotFiles.open(files, request.appendedTo())));
  }

  private LoadApi.Simulation request(Path path, List<Integer> loaded, Map<String, Long> stored) {
    if (snapshots == null) {
      return new LoadApi.Simulation(path.toString(), null, null, loaded, stored, types, null);
    }
    Matcher range = RANGE.matcher(snapshots);
    if (!range.matches()) {
      throw CommandFailure.badInput("--snapshots takes FIRST-LAST, such as 50-99, or one number.");
    }
    Integer first = Integer.valueOf(range.group(1));
    Integer last = range.group(2) == null ? first : Integer.valueOf(range.group(2));
    return new LoadApi.Simulation(path.toString(), first, last, loaded, stored, types, null);
  }
}
