/**
 * Runs, the one file format for rows at rest: loaded input, indexes and results. Start at {@link
 * RunHeader} and {@link RowOrder}. {@link RunSorter}, {@link RunMerger} and {@link RunWriter} make
 * runs, and {@link RunList} reads a partition's as one. {@link LegacyFile} scans older files.
 */
package org.accrete.core.table;
