package org.accrete.runtime.port;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.core.usage.ResourceUsage;

/**
 * What one node is doing for the running passes, and what it has to tell of them.
 *
 * @param absent the inputs that it was asked for, and has no good file of
 * @param stages what it has for each stage that runs as tasks
 */
public record PassStatus(
    List<Attempt> running,
    List<Made> made,
    List<Failed> failed,
    List<Part> absent,
    List<OfStage> stages) {

  public PassStatus(
      List<Attempt> running, List<Made> made, List<Failed> failed, List<Part> absent) {
    this(running, made, failed, absent, List.of());
  }

  /**
   * The node's share of one stage.
   *
   * @param held all the tasks whose runs it can serve
   * @param summaries of those that the leader may not know yet
   * @param directories by table, the version of each that it has
   */
  public record OfStage(
      long stage,
      List<PassTask> held,
      List<TaskSummary> summaries,
      Map<Long, RunDirectory.Version> directories,
      long busyNanos,
      ResourceUsage used) {}

  /** What an attempt is doing. */
  public enum Step {
    PULLING,
    /** All the rows that it lacks are on nodes that do not answer, or on none. */
    STARVED,
    WRITING,
    /** It holds no more memory, and waits for the part's other holders. */
    COPYING,
    /** It was dealt together with others, and waits for its turn. */
    QUEUED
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

  /**
   * The attempt has been given up. If the cause {@code recurs}, any other attempt would meet it.
   */
  public record Failed(PassTask task, String reason, boolean recurs) {
    public Failed(PassTask task, String reason) {
      this(task, reason, false);
    }
  }
}
