package org.accrete.runtime.port;

import java.util.List;
import org.accrete.core.table.Part;

/**
 * A task that a node is to attempt, with the slices that it merges if it is such a task.
 *
 * @param together whether its pass's tasks are so small that a node is dealt all its own at once
 */
public record DealtTask(PassTask task, List<Part> slices, boolean together) {
  public DealtTask(PassTask task, List<Part> slices) {
    this(task, slices, false);
  }
}
