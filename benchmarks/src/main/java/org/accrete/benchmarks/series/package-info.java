/**
 * The main job on a cluster of real machines, unattended, and the table of where its time went.
 * Start from {@code SeriesCommand}. The commands never call each other: each writes its own files
 * into a {@code SeriesFolder}, and {@code TimeTable} reads them all.
 */
package org.accrete.benchmarks.series;
