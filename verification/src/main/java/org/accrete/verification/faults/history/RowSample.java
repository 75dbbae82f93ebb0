package org.accrete.verification.faults.history;

import java.util.Map;
import org.accrete.compiler.program.Relation.Mark;
import org.accrete.workloads.direct.OutputDigest;

/**
 * What a client received of one relation.
 *
 * @param whole the count and digest of every row
 * @param sample by the hash of its key, a row's merged value in a form that sorts as the value
 *     does, or nothing if it has none. The same keys are chosen in every reading of one query, and
 *     all of them if its answer is small.
 */
public record RowSample(OutputDigest whole, Mark mark, Map<Long, String> sample) {}
