/**
 * The main job, timed through the public client and checked, beside the peers that it must beat.
 */
@NullMarked
package org.accrete.benchmarks;

import org.jspecify.annotations.NullMarked;
