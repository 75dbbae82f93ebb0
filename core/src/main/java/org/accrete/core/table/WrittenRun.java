package org.accrete.core.table;

/** What a {@link RunWriter} wrote. The checksum is the CRC-32C of all its bytes. */
public record WrittenRun(long bytes, int checksum, Statistics statistics) {
  /** The name of these bytes as one part of a table. */
  public Part part(long table, int partition, int ordinal) {
    return new Part(table, partition, ordinal, statistics.rows(), bytes, checksum);
  }
}
