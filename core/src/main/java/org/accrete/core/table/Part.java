package org.accrete.core.table;

/**
 * The name of one immutable file of a table. Length and checksum belong to the name, so a file is
 * either exactly what the catalogue committed or it is missing.
 *
 * @param ordinal tells apart a loaded table's several files in one partition; otherwise 0
 * @param checksum CRC-32C of the whole file
 */
public record Part(long table, int partition, int ordinal, long rows, long bytes, int checksum) {}
