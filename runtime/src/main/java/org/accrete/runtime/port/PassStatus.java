package org.accrete.runtime.port;

import java.util.List;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/**
 * What one node is doing for the running passes, and what it has to tell of them.
 *
 * @param absent the inputs that it was asked for, and has no good file of
 */
public record PassStatus(
    List<Attempt> running, List<Made> made, List<Failed> failed, List<Part> absent) {

  /** What an attempt is doing. */
  public enum Step {
    PULLING,
    /** All the rows that it lacks are on nodes that do not answer, or on none. */
    STARVED,
    WRITING,
    /** It holds no more memory, and waits for the part's other holders. */
    COPYING
  }

  /**
   * An attempt that is under way.
   *
   * @param done how much of the pulling and writing, from 0 to 1
   * @param lateSources the nodes that answer it far later than the others do
   */
  public record Attempt(PassTask task, Step step, double done, Set<NodeId> lateSources) {}

  /** The partition's parts are durable. It has none if it has no rows. */
  public record Made(PassTask task, List<Part> parts, Statistics statistics) {}

  /** The attempt has been given up. */
  public record Failed(PassTask task, String reason) {}
}
