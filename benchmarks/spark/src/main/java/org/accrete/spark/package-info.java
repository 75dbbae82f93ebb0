/** The main job in Spark: GraphX for the graphs, and a loop over DataFrames for lineage. */
package org.accrete.spark;
