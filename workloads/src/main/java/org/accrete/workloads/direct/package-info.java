/**
 * Hand-written, one-thread algorithms for the example programs. They check the engine's answers on
 * data far too large for the reference evaluator, and are the opponents it has to beat: each gets
 * dense ids and the arrays it likes best, prepared on every core and off the clock. Start at {@link
 * DirectSolver}.
 */
@NullMarked
package org.accrete.workloads.direct;

import org.jspecify.annotations.NullMarked;
