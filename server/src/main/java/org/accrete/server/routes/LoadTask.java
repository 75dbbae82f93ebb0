package org.accrete.server.routes;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.accrete.client.api.LoadApi;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.simulation.SnapshotFiles;
import org.accrete.workloads.GeneratorSpec;

/**
 * What a task of a load says: which split of which of an origin's relations to read. It describes
 * its rows completely, so any node can run it, or run it again after another was lost. It comes
 * back from a client, so nothing in it is trusted.
 *
 * @param files as they were seen by {@code issuer}, the node that gave out the task
 */
record LoadTask(
    Origin origin,
    NodeId issuer,
    FileFingerprint files,
    int relation,
    int index,
    Place place,
    Omissions omissions) {
  static final int MAX_SPLITS = 1 << 20;

  /** So that a block's number says which split to read again, if a load loses it. */
  static final int BLOCKS_PER_SPLIT = Integer.MAX_VALUE / MAX_SPLITS;

  /** Where the rows of one or more relations come from. */
  sealed interface Origin {}

  /** A generator's relations. */
  record Generator(GeneratorSpec spec) implements Origin {}

  /**
   * One {@code .input} directive.
   *
   * @param isShare whether other nodes have more of its files
   * @param opening keeps two loads from sharing a file listing
   */
  record Input(
      String folder,
      RelationSchema schema,
      Map<String, String> options,
      boolean compareEveryByte,
      boolean isShare,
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
  record EmptyInputs(String folder, List<Directive> directives, boolean isShare, String opening) {
    record Directive(RelationSchema schema, Map<String, String> options) {}

    List<Input> inputs() {
      return directives.stream()
          .map(each -> new Input(folder, each.schema(), each.options(), false, isShare, opening))
          .toList();
    }
  }

  /** A split's number among all of its relation's in this load. */
  record Place(int split, int splits) {}

  LoadApi.Task encode() {
    return new LoadApi.Task(Base64.getEncoder().encodeToString(Codec.encode(LoadTask.class, this)));
  }

  static LoadTask decode(LoadApi.Task given) {
    try {
      LoadTask task = Codec.decode(LoadTask.class, Base64.getDecoder().decode(given.task()));
      Objects.checkIndex(task.place().split(), Math.min(task.place().splits(), MAX_SPLITS));
      return task;
    } catch (MalformedMessage | IndexOutOfBoundsException e) {
      throw notATask();
    }
  }

  static Refusal notATask() {
    return Refusal.badRequest("that is not a task that /api/v1/sources gave out");
  }
}
