package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.simulation.SimulationLoad;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotList;
import org.jspecify.annotations.Nullable;

/**
 * A load that has begun. Nothing of it can be seen until it is committed.
 *
 * <p>A client begins it, has rows stored (blocks that it sends, or tasks that nodes run) in
 * parallel at any nodes, and commits. Blocks have numbers and count once each, so whatever got no
 * answer is simply sent again, to any node.
 */
public record LoadApi(String id) {

  /**
   * {@code POST /api/v1/loads}.
   *
   * @param requestId chosen by the client; repeating it gives the same load
   * @param clusterBy names of columns; each relation is clustered by the first of them that it has
   * @param repeatable promises to make again the blocks that {@link Clustering} says were lost. The
   *     blocks are then kept on one host only, until they have been clustered.
   * @param replace whether the load takes the place of the snapshots that it brings, or else of its
   *     relations
   */
  public record Begin(
      String requestId,
      String dataset,
      boolean append,
      List<Schema> relations,
      @Nullable List<String> clusterBy,
      @Nullable Boolean repeatable,
      @Nullable Boolean replace) {
    public Begin(String requestId, String dataset, boolean append, List<Schema> relations) {
      this(requestId, dataset, append, relations, null, null, null);
    }
  }

  /** {@code POST /api/v1/datasets/NAME/snapshot-drops}, which begins a load that has no blocks. */
  public record SnapshotDrop(String requestId, String snapshots) {}

  /**
   * Says that some blocks are on disk on two hosts, or on one if they are repeatable.
   *
   * @param split for a task, the name by which {@link Clustering} may ask for it again
   * @param furtherSplits its other names, if it read a backup's file of thousands of blocks
   */
  public record Receipt(
      long blocks,
      long rows,
      @Nullable String split,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> furtherSplits) {
    public Receipt(long blocks, long rows, @Nullable String split) {
      this(blocks, rows, split, null);
    }
  }

  /**
   * The answer to {@code POST /api/v1/loads/ID/close}, which takes a {@link Commit}. A client
   * repeats that until the clustering has ended, and then commits.
   *
   * @param lostBlocks what {@code lostSplits} says, for a client that has sent the blocks itself:
   *     their numbers, by relation
   * @param slowSplits those whose nodes lag, and which are worth running again on any other
   * @param progress from 0 to 1, after which only copies are awaited
   */
  public record Clustering(
      boolean ended,
      List<String> lostSplits,
      @Nullable Map<String, List<Integer>> lostBlocks,
      @Nullable List<String> slowSplits,
      @Nullable Double progress) {
    public Clustering(boolean ended, List<String> lostSplits) {
      this(ended, lostSplits, null, null, null);
    }

    /** Of all relations together. */
    public Set<Integer> lostBlockNumbers() {
      return lostBlocks == null
          ? Set.of()
          : lostBlocks.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    }
  }

  /** {@code POST /api/v1/loads/ID/progress}: how much the client has had stored, from 0 to 1. */
  public record Progress(double stored) {}

  /** {@code POST /api/v1/loads/ID/commit}, with the sum of the receipts' blocks. */
  public record Commit(long blocks) {}

  /**
   * {@code POST /api/v1/sources/files}: each {@code .input} of a program, read on the nodes from a
   * folder that the operator allows and that all of them see.
   *
   * @param compareEveryByte for a second try, after a task has met a {@link
   *     ErrorResponse.Kind#CONFLICT}
   * @param share given if each node has files of its own. Only the node that is asked can then run
   *     the tasks.
   */
  public record ServerFiles(
      ProgramText schema,
      String folder,
      @Nullable Boolean compareEveryByte,
      @Nullable Share share) {
    public ServerFiles(ProgramText schema, String folder, @Nullable Boolean compareEveryByte) {
      this(schema, folder, compareEveryByte, null);
    }

    public ServerFiles(ProgramText schema, String folder) {
      this(schema, folder, null);
    }
  }

  /** One of the {@code count} sources of a load, whose blocks are numbered apart. */
  public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);
  }

  /**
   * {@code POST /api/v1/sources/simulation}: the raw output of GADGET-4, AREPO or SWIFT, in a
   * folder like that of {@link ServerFiles}. What is left out selects everything.
   *
   * @param snapshots a list such as {@code 0-52,54}, in place of the first and the last
   * @param skipSnapshots those that the data set has already. If all are, the source has no
   *     relations.
   * @param storedRelations that data set's relations, each with its number of rows, so that none of
   *     them comes to hold only some of its snapshots
   * @param recorded that data set's record of its simulation
   * @param scaleFactors those of its snapshots, if it has no record. With {@code types}, the source
   *     then gives it one, even if no snapshot is new.
   * @param types the particle types
   * @param fields patterns such as {@code Group/*}, beside the recorded ones. They are also read
   *     from the chosen snapshots that the data set has without them.
   * @param replace whether the chosen snapshots are read even if they are recorded
   * @param sameRun states that they are of the recorded run, should the files not show it
   * @param cataloguesOnly leaves out the particles, even if the folder has them
   */
  public record Simulation(
      String folder,
      @Nullable Integer firstSnapshot,
      @Nullable Integer lastSnapshot,
      @Nullable String snapshots,
      @Nullable List<Integer> skipSnapshots,
      @Nullable Map<String, Long> storedRelations,
      @Nullable SimulationRecord recorded,
      @Nullable Map<Integer, Double> scaleFactors,
      @Nullable List<Integer> types,
      @Nullable List<String> fields,
      @Nullable Boolean compareEveryByte,
      @Nullable Boolean replace,
      @Nullable Boolean sameRun,
      @Nullable Boolean cataloguesOnly) {
    public Simulation comparingEveryByte() {
      return new Simulation(
          folder,
          firstSnapshot,
          lastSnapshot,
          snapshots,
          skipSnapshots,
          storedRelations,
          recorded,
          scaleFactors,
          types,
          fields,
          true,
          replace,
          sameRun,
          cataloguesOnly);
    }

    /**
     * With {@code replace}, as if the data set had none of the snapshots that take their place.
     *
     * @param found gives those of the chosen snapshots that the folder has
     */
    public Simulation withoutReplaced(Supplier<List<Integer>> found) {
      if (!Boolean.TRUE.equals(replace) || recorded == null) {
        return this;
      }
      SimulationRecord kept = recorded.without(found.get());
      return new Simulation(
          folder,
          firstSnapshot,
          lastSnapshot,
          snapshots,
          kept.numbers(),
          storedRelations,
          kept,
          scaleFactors,
          types,
          fields,
          compareEveryByte,
          false,
          sameRun,
          cataloguesOnly);
    }

    public boolean readsOnlyCatalogues() {
      return Boolean.TRUE.equals(cataloguesOnly) || (recorded != null && recorded.cataloguesOnly());
    }

    /** The snapshots that are chosen, whether they are skipped or not. */
    public SnapshotList chosen() {
      if (snapshots == null) {
        return SnapshotList.between(
            Objects.requireNonNullElse(firstSnapshot, 0),
            Objects.requireNonNullElse(lastSnapshot, Integer.MAX_VALUE));
      } else if (firstSnapshot != null || lastSnapshot != null) {
        throw new InputError(
            "snapshots", "first_snapshot or last_snapshot is given too", "Give only the list.");
      }
      return SnapshotList.parse(snapshots);
    }

    /** The data set's relations, if they are known and it has snapshots. */
    public Optional<Map<String, Long>> appendedTo() {
      return Optional.ofNullable(storedRelations)
          .filter(_ -> recorded != null || (skipSnapshots != null && !skipSnapshots.isEmpty()));
    }
  }

  /**
   * What a source holds, and its rows cut into tasks: the answer for {@link ServerFiles}, {@link
   * Simulation}, and for a generator's {@code GeneratorSpec} at {@code POST
   * /api/v1/sources/generated}.
   *
   * @param leftOut the program's inputs that have no file
   * @param withoutColumns for a {@link Share}, the numbers of the directives whose columns are in
   *     none of this node's files. Each has the error to report if that holds on every node, which
   *     is empty where there are no files.
   */
  public record Source(
      List<Schema> relations,
      List<Task> tasks,
      List<String> leftOut,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, String> withoutColumns) {
    public Source(List<Schema> relations, List<Task> tasks, List<String> leftOut) {
      this(relations, tasks, leftOut, null);
    }

    /** The same tasks, as a load of these relations and of this origin. */
    public Source of(List<RelationSchema> schemas, Optional<SimulationLoad> origin) {
      return new Source(Schema.of(schemas, origin), tasks, leftOut);
    }

    public Source from(Optional<SimulationLoad> origin) {
      return of(relations.stream().map(Schema::toRelationSchema).toList(), origin);
    }
  }

  /** {@code POST /api/v1/loads/ID/tasks}: the node that is asked does the work. */
  public record Task(String task) {}

  /** {@code POST /api/v1/loads/ID/task-batches}: the node runs the tasks one after another. */
  public record TaskBatch(List<Task> tasks) {}

  /** The receipt of each task of a {@link TaskBatch}, in their order. */
  public record BatchReceipt(List<Receipt> receipts) {}
}
