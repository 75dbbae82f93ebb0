/**
 * Passes, which move rows to their partitions with no credit, checkpoints or epochs. An input lies
 * on some node's disk, grouped by partition. A {@link org.accrete.runtime.pass.PartMaker} pulls one
 * partition's range of every input, sorts the rows and publishes the part. Start at {@link
 * org.accrete.runtime.pass.PassEngine}.
 */
package org.accrete.runtime.pass;
