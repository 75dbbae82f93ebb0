package org.accrete.runtime.port;

import java.util.List;
import org.accrete.core.table.Part;

/** A task that a node is to attempt, with the slices that it merges if it is such a task. */
public record DealtTask(PassTask task, List<Part> slices) {}
