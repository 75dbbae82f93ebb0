package org.accrete.runtime.partition;

import java.util.List;
import java.util.Set;
import org.accrete.core.plan.EvaluationError;
import org.accrete.runtime.state.FiringMarks;
import org.accrete.runtime.state.SequentialPending;

/**
 * All of a partition but its stores' facts. It closes each checkpoint of a stream.
 *
 * @param attempt the last of the stage's rewinds that the partition has undergone
 * @param covers every consequence of a firing up to this generation that was meant for the
 *     partition is in it
 * @param checkpointedEverywhere every partition had a checkpoint that covered this generation
 * @param discardedUpTo rows of exchanges that were fired up to this generation are missing
 * @param marks of each firing source that has a cursor, in order, and then the beginnings of each
 *     accumulation's slices
 * @param merged for each store, how many of its backlog's rows in this stream no longer wait
 * @param firingMarks how far long firings had got
 */
public record CheckpointMetadata(
    int attempt,
    int covers,
    int checkpointedEverywhere,
    int discardedUpTo,
    Set<EvaluationError> errors,
    List<List<SequentialPending.Mark>> marks,
    List<Long> merged,
    List<FiringMarks.Mark> firingMarks) {}
