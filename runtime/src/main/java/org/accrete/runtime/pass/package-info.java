/**
 * Passes, which move rows to their partitions with no credit, checkpoints or epochs. An input lies
 * on some node's disk, grouped by partition. A {@link org.accrete.runtime.pass.PartMaker} pulls one
 * partition's range of every input, sorts the rows and publishes the part. In a query's stage, the
 * inputs are what each {@link org.accrete.runtime.pass.RunMaker} has left of its rules' rows. Start
 * at {@link org.accrete.runtime.pass.PassEngine}.
 */
package org.accrete.runtime.pass;
