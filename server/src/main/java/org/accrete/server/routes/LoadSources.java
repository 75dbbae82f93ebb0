package org.accrete.server.routes;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Refusal;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.InputFiles;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;
import org.accrete.server.backup.BackupReader;
import org.accrete.server.routes.LoadTask.Backup;
import org.accrete.server.routes.LoadTask.Generator;
import org.accrete.server.routes.LoadTask.Input;
import org.accrete.server.routes.LoadTask.NoRows;
import org.accrete.server.routes.LoadTask.Origin;
import org.accrete.server.routes.LoadTask.SimulationOutput;
import org.accrete.server.security.AllowedFolders;
import org.accrete.workloads.GeneratorSpec;
import org.jspecify.annotations.Nullable;

/** Opens the generators, files, simulations and backups that tasks name, and keeps them open. */
final class LoadSources {
  /** A simulation has hundreds of snapshots, each of which is sampled. */
  private static final int SAMPLES_PER_SNAPSHOT = 4;

  private static final int SAMPLES_PER_INPUT = 64;

  private static final long MOST_GENERATOR_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /**
   * An origin's relations.
   *
   * @param name says which files these are, for an error
   * @param lackOfColumns what is wrong with a share of empty chunks, if all shares are like it
   */
  record Opened(
      List<RowSource> sources,
      String name,
      InputVersions versions,
      FileFingerprint fingerprint,
      Optional<InputError> lackOfColumns) {
    Opened(
        List<RowSource> sources, String name, InputVersions versions, FileFingerprint fingerprint) {
      this(sources, name, versions, fingerprint, Optional.empty());
    }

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

  private final AllowedFolders allowed;
  private final LruCache<Origin, LazySource> lazySources = new LruCache<>();

  /** A large generator keeps tens of megabytes, for as long as it is here. */
  private final LruCache<GeneratorSpec, LazySource> generators =
      new LruCache<>((spec, _) -> spec.heapBytes(), MOST_GENERATOR_BYTES);

  LoadSources(AllowedFolders allowed) {
    this.allowed = allowed;
  }

  Opened open(Origin origin) {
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

  Opened openFiles(Input input) {
    Path folder = allowed.check(Path.of(input.folder()));
    Path pattern =
        folder.resolve(input.options().getOrDefault("filename", input.schema().relation() + ".*"));
    allowed.checkPattern(pattern);
    List<Path> files = list(folder, input, pattern);
    InputVersions versions;
    try {
      versions = new InputVersions(files, allowed);
    } catch (Refusal refusal) {
      // A pattern can lead through a link, and what it matches there must not be named.
      throw allowed.outside(pattern);
    }
    List<RowSource> sources;
    Optional<InputError> lackOfColumns = Optional.empty();
    try {
      sources =
          files.isEmpty()
              ? List.of()
              : List.of(InputFiles.open(files, input.schema(), input.options(), versions));
    } catch (InputError error) {
      if (!input.isShare()
          || !versions.call(
              () -> InputFiles.areEmptyChunks(files, input.schema(), input.options()))) {
        throw error;
      }
      sources = List.of(new SplitRows(input.schema(), List.of()));
      lackOfColumns = Optional.of(error);
    }
    return new Opened(
        sources,
        input.schema().relation() + " in " + input.folder(),
        versions,
        FileFingerprint.of(files, versions, SAMPLES_PER_INPUT, input.compareEveryByte()),
        lackOfColumns);
  }

  /** A pattern can lead through a link, and an error must not name what is there. */
  private List<Path> list(Path folder, Input input, Path pattern) {
    try {
      return InputFiles.files(folder, input.schema(), input.options());
    } catch (InputError error) {
      Path named = folder.resolve(error.file());
      Path parent = Files.isDirectory(named) ? named : named.getParent();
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
}
