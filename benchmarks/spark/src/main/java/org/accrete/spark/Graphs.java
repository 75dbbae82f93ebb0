package org.accrete.spark;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.graphx.Edge;
import org.apache.spark.graphx.EdgeDirection;
import org.apache.spark.graphx.Graph;
import org.apache.spark.graphx.PartitionStrategy;
import org.apache.spark.graphx.Pregel;
import org.apache.spark.graphx.lib.ConnectedComponents;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.reflect.ClassTag;

/** A cached GraphX graph. Its values are Scala's primitive longs, which Java sees as objects. */
final class Graphs {
  private static final ClassTag<Object> LONG = ClassTag.Long();
  private static final long UNREACHED = Long.MAX_VALUE;

  private final SparkSession spark;
  private final Graph<Object, Object> graph;

  Graphs(SparkSession spark, Dataset<Row> edges, int partitions) {
    this.spark = spark;
    JavaRDD<Edge<Object>> links =
        edges.javaRDD().map(row -> new Edge<>(row.getLong(0), row.getLong(1), row.get(2)));
    StorageLevel memory = StorageLevel.MEMORY_ONLY();
    Graph<Object, Object> unplaced = Graph.fromEdges(links.rdd(), 0L, memory, memory, LONG, LONG);
    graph = unplaced.partitionBy(PartitionStrategy.fromString("EdgePartition2D"), partitions).cache();
    graph.edges().count();
    graph.vertices().count();
  }

  Map<String, Dataset<Row>> components() {
    return Map.of("component", rows(ConnectedComponents.run(graph, LONG, LONG)));
  }

  Map<String, Dataset<Row>> shortestPaths(Dataset<Row> source) {
    Set<Long> sources = new HashSet<>(source.as(Encoders.LONG()).collectAsList());
    Graph<Object, Object> start =
        graph.mapVertices((id, old) -> sources.contains(id) ? 0L : UNREACHED, LONG, null);
    Graph<Object, Object> distances =
        Pregel.apply(
            start,
            (Object) UNREACHED,
            Integer.MAX_VALUE,
            EdgeDirection.Out(),
            (id, known, offer) -> Math.min((long) known, (long) offer),
            edge -> offer(edge.dstId(), (long) edge.srcAttr(), (long) edge.attr, (long) edge.dstAttr()),
            (left, right) -> Math.min((long) left, (long) right),
            LONG,
            LONG,
            LONG);
    return Map.of("distance", rows(distances).where("value <> " + UNREACHED));
  }

  private static Iterator<Tuple2<Object, Object>> offer(
      long vertex, long near, long weight, long known) {
    return near != UNREACHED && near + weight < known
        ? Iterator.single(new Tuple2<>(vertex, near + weight))
        : Iterator.empty();
  }

  private Dataset<Row> rows(Graph<Object, Object> result) {
    result.vertices().count();
    JavaRDD<Tuple2<Long, Long>> pairs =
        result.vertices().toJavaRDD().map(pair -> new Tuple2<>((Long) pair._1(), (Long) pair._2()));
    return spark
        .createDataset(pairs.rdd(), Encoders.tuple(Encoders.LONG(), Encoders.LONG()))
        .toDF("vertex", "value");
  }
}
