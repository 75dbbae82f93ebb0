package org.accrete.spark;

import java.io.Serializable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.graphx.Edge;
import org.apache.spark.graphx.EdgeDirection;
import org.apache.spark.graphx.EdgeTriplet;
import org.apache.spark.graphx.Graph;
import org.apache.spark.graphx.PartitionStrategy;
import org.apache.spark.graphx.Pregel;
import org.apache.spark.graphx.lib.ConnectedComponents;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import scala.Function1;
import scala.Function2;
import scala.Function3;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.reflect.ClassTag;

/** A cached GraphX graph. Its values are Scala's primitive longs, which Java sees as objects. */
final class Graphs {
  private static final ClassTag<Object> LONG = ClassTag.Long();
  private static final long UNREACHED = Long.MAX_VALUE;

  /** Spark ships functions to its executors, and Scala's are not serializable by themselves. */
  private interface Shipped2 extends Function2<Object, Object, Object>, Serializable {}

  private interface Shipped3 extends Function3<Object, Object, Object, Object>, Serializable {}

  private interface Sender
      extends Function1<EdgeTriplet<Object, Object>, Iterator<Tuple2<Object, Object>>>,
          Serializable {}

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
    Shipped2 initial = (id, old) -> sources.contains(id) ? 0L : UNREACHED;
    Shipped2 shorter = (left, right) -> Math.min((long) left, (long) right);
    Shipped3 accept = (id, known, offer) -> shorter.apply(known, offer);
    Sender send = Graphs::offer;
    Graph<Object, Object> distances =
        Pregel.apply(
            graph.mapVertices(initial, LONG, null),
            (Object) UNREACHED,
            Integer.MAX_VALUE,
            EdgeDirection.Out(),
            accept,
            send,
            shorter,
            LONG,
            LONG,
            LONG);
    return Map.of("distance", rows(distances).where("value <> " + UNREACHED));
  }

  private static Iterator<Tuple2<Object, Object>> offer(EdgeTriplet<Object, Object> edge) {
    long near = (long) edge.srcAttr();
    long length = near + (long) edge.attr();
    return near != UNREACHED && length < (long) edge.dstAttr()
        ? Iterator.single(new Tuple2<>(edge.dstId(), length))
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
