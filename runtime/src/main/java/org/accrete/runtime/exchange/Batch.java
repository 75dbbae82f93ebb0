package org.accrete.runtime.exchange;

import java.nio.ByteBuffer;

/**
 * At most a vector of rows for one partition, still packed.
 *
 * @param generation of the firing that the rows follow from
 * @param member the sending node's place among the epoch's members
 * @param worker the sending worker on that node
 * @param bytes the credit that the sender spent on it
 */
public record Batch(
    int partition,
    int channel,
    int generation,
    int rows,
    ByteBuffer columns,
    int member,
    int worker,
    int bytes) {}
