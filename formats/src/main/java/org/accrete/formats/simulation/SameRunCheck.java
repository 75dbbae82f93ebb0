package org.accrete.formats.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.accrete.core.rows.InputError;
import org.accrete.core.simulation.RunSource;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;

/**
 * Asks for a sign that new snapshots are of the recorded run, when their folder has none of the
 * loaded ones. They must follow those, and either lie where an earlier load found its files, or
 * have the same settings and continue the loaded haloes. Runs from the same initial conditions have
 * much the same haloes, but differ in some setting.
 */
final class SameRunCheck {
  /** GADGET-4 and AREPO have the first two, and SWIFT the first and the last. */
  private static final List<String> SETTINGS = List.of("Parameters", "Config", "Code");

  private static final String REMEDY =
      "If it is of the same run, say --same-run. Otherwise load it into a data set of its own.";

  private SameRunCheck() {}

  static RunSource sourceOf(Path folder, SnapshotFiles latest) {
    Path output = Files.isDirectory(folder.resolve("output")) ? folder.resolve("output") : folder;
    try {
      return new RunSource(digest(output.toRealPath()), digest(settingsOf(latest)));
    } catch (IOException e) {
      throw FileErrors.unreadable(output, e);
    }
  }

  /**
   * @param first the earliest of the new snapshots
   * @throws InputError if there is no such sign
   */
  static void run(SimulationRecord recorded, SnapshotFiles first, RunSource source) {
    List<RunSource> known = recorded.sources();
    if (recorded.numbers().stream().anyMatch(number -> number > first.number())) {
      throw inDoubt(first, "it comes before snapshots that are loaded");
    } else if (recorded.snapshots().isEmpty()
        || known.stream().anyMatch(each -> each.folder().equals(source.folder()))) {
      return;
    } else if (!known.isEmpty()
        && known.stream().noneMatch(each -> each.settings().equals(source.settings()))) {
      throw inDoubt(first, "it was made with other parameters or another build");
    } else if (recorded.tracers().stream().noneMatch(each -> ContinuityCheck.holds(each, first))) {
      throw inDoubt(first, "its haloes cannot be matched with those that are loaded");
    }
  }

  /**
   * Asks the same of files from which a loaded snapshot is to gain fields. A digest that equals the
   * recorded one is the usual sign.
   */
  static void runOnLoaded(
      SimulationRecord recorded, List<SnapshotHeader> filled, RunSource source) {
    Map<Integer, SnapshotHeader> loaded =
        recorded.snapshots().stream()
            .collect(Collectors.toMap(SnapshotHeader::number, each -> each));
    if (recorded.sources().stream().noneMatch(each -> each.folder().equals(source.folder()))
        && filled.stream()
            .noneMatch(
                now -> Objects.requireNonNull(loaded.get(now.number())).canBeComparedWith(now))) {
      throw new InputError(
          "snapshot " + filled.getFirst().number(),
          "it may be from another run: it lies in another folder, and its haloes and particles"
              + " cannot be compared with the loaded ones",
          REMEDY);
    }
  }

  private static InputError inDoubt(SnapshotFiles snapshot, String reason) {
    return new InputError(
        "snapshot " + snapshot.number(),
        "it may be from another run: %s, and its folder has none of the loaded snapshots"
            .formatted(reason),
        REMEDY);
  }

  private static Map<String, List<String>> settingsOf(SnapshotFiles snapshot) {
    Map<String, List<String>> settings = new TreeMap<>();
    try (Hdf5File file = Hdf5File.open(snapshot.paths().getFirst())) {
      for (String name : SETTINGS) {
        for (Hdf5Object group : file.root().find(name).stream().toList()) {
          group
              .attributeNames()
              .forEach(each -> settings.put(name + "/" + each, valuesOf(group, each)));
        }
      }
    }
    return settings;
  }

  private static List<String> valuesOf(Hdf5Object group, String attribute) {
    try {
      return group.attribute(attribute).orElseThrow().stream().map(ChunkHeader::text).toList();
    } catch (InputError _) {
      // No row depends on it, so a type that cannot be read must not fail the load.
      return List.of();
    }
  }

  private static String digest(Object value) {
    return UUID.nameUUIDFromBytes(value.toString().getBytes(UTF_8)).toString();
  }
}
