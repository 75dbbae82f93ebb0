package org.accrete.core.table;

import org.accrete.core.wire.Tag;

/**
 * The name of one immutable file of a table. Length and checksum belong to the name, so a file is
 * either exactly what the catalogue committed or it is missing.
 *
 * @param partition counts on past the last one for a loaded table, so that its files spread evenly
 *     over any number of partitions: see {@link #partitionAmong}
 * @param ordinal tells apart a loaded table's several files in one partition; otherwise 0
 * @param checksum CRC-32C of the whole file
 */
public record Part(
    @Tag(1) long table,
    @Tag(2) int partition,
    @Tag(3) int ordinal,
    @Tag(4) long rows,
    @Tag(5) long bytes,
    @Tag(6) int checksum) {

  /** The partition that holds it while the cluster has so many. */
  public int partitionAmong(int partitions) {
    return partition % Math.max(1, partitions);
  }
}
