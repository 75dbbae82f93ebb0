package org.accrete.server.routes;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.client.api.LoadApi;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RowSource;
import org.accrete.core.wire.Codec;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.server.routes.LoadSources.Opened;
import org.accrete.server.routes.LoadTask.Backup;
import org.accrete.server.routes.LoadTask.EmptyInputs;
import org.accrete.server.routes.LoadTask.Generator;
import org.accrete.server.routes.LoadTask.Input;
import org.accrete.server.routes.LoadTask.Omissions;
import org.accrete.server.security.AllowedFolders;
import org.accrete.workloads.GeneratorSpec;

/** Opens a task's rows on this node, once it has checked that its files are the issuer's. */
final class LoadTaskReader {
  /**
   * A task that is ready to be read.
   *
   * @param mostBlocks how many numbers its blocks may take, from {@code firstBlock} on
   */
  record Split(RowSource source, int index, int firstBlock, int mostBlocks) {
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

  private final NodeId self;
  private final AllowedFolders allowed;
  private final LoadSources sources;

  /** Hashes of the omissions that hold here too. Checking them may open many files. */
  private final LruCache<Long, Boolean> agreed = new LruCache<>();

  LoadTaskReader(NodeId self, AllowedFolders allowed, LoadSources sources) {
    this.self = self;
    this.allowed = allowed;
    this.sources = sources;
  }

  /** What a generator's task holds while it runs, even if the cache has let go of it. */
  static long generatorBytes(LoadApi.Task task) {
    return LoadTask.decode(task).origin() instanceof Generator(GeneratorSpec spec)
        ? spec.heapBytes()
        : 0;
  }

  Split open(LoadApi.Task task) {
    LoadTask descriptor = LoadTask.decode(task);
    Opened found = sources.open(descriptor.origin());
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
            .orElseThrow(LoadTask::notATask);
    // Nobody can cut a backup's files smaller, so each takes the numbers of several splits.
    int slots =
        descriptor.origin() instanceof Backup
            ? Math.max(1, LoadTask.MAX_SPLITS / descriptor.place().splits())
            : 1;
    int mostBlocks = slots * LoadTask.BLOCKS_PER_SPLIT;
    return new Split(
        source, descriptor.index(), descriptor.place().split() * mostBlocks, mostBlocks);
  }

  /** Only compares what the task's issuer left out, for a source that has nothing to load. */
  void check(LoadApi.Task task) {
    requireSameOmissions(LoadTask.decode(task));
  }

  private void requireSameOmissions(LoadTask task) {
    for (Input input : task.omissions().empty().map(EmptyInputs::inputs).orElse(List.of())) {
      Opened here = sources.openFiles(input);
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

  private String which(String files, LoadTask task) {
    return "the files of %s on nodes %s and %s".formatted(files, self, task.issuer());
  }
}
