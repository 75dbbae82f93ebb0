package org.accrete.spark;

import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;

/** A query whose input has been loaded. */
interface Job {
  /** Returns the outputs by name, fully computed and held in memory. */
  Map<String, Dataset<Row>> run();
}
