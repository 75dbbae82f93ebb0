package org.accrete.spark;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/**
 * Matches all haloes in one pass, and then walks the trees a step at a time. The frontier is kept on
 * the driver and broadcast, so that a step is one scan with no shuffle, and no plan grows.
 */
final class Lineage implements Job {
  private static final StructType PAIR = StructType.fromDDL("galaxy LONG, halo LONG");
  private static final String PROGENITORS =
      """
      SELECT later, earlier
      FROM (
        SELECT halo AS later, lag(halo) OVER life AS earlier,
          snapshot - lag(snapshot) OVER life AS gap
        FROM member
        WINDOW life AS (PARTITION BY particle ORDER BY snapshot))
      WHERE gap <= 2
      GROUP BY later, earlier
      HAVING count(*) >= 10
      """;
  private static final String STEP =
      """
      SELECT /*+ BROADCAST(frontier) */ galaxy, earlier
      FROM frontier JOIN progenitor ON later = halo
      """;
  private static final String ORIGINS =
      """
      WITH final AS (SELECT halo AS galaxy, particle FROM member LEFT SEMI JOIN galaxy USING (halo))
      SELECT /*+ BROADCAST(final, ancestor) */ galaxy, particle, min(snapshot) AS snapshot,
        min_by(halo, snapshot) AS halo
      FROM member JOIN final USING (particle) JOIN ancestor USING (galaxy, halo)
      GROUP BY galaxy, particle
      """;

  private final SparkSession spark;

  Lineage(SparkSession spark, Dataset<Row> member, Dataset<Row> galaxy) {
    this.spark = spark;
    member.cache().createOrReplaceTempView("member");
    galaxy.cache().createOrReplaceTempView("galaxy");
    member.count();
  }

  @Override
  public Map<String, Dataset<Row>> run() {
    Dataset<Row> progenitor = spark.sql(PROGENITORS).cache();
    progenitor.createOrReplaceTempView("progenitor");
    List<Row> frontier = spark.sql("SELECT halo AS galaxy, halo FROM galaxy").collectAsList();
    Set<Row> found = new HashSet<>(frontier);
    while (!frontier.isEmpty()) {
      spark.createDataFrame(frontier, PAIR).createOrReplaceTempView("frontier");
      frontier = spark.sql(STEP).collectAsList().stream().filter(found::add).toList();
    }
    progenitor.unpersist();
    Dataset<Row> ancestor = spark.createDataFrame(new ArrayList<>(found), PAIR).localCheckpoint();
    ancestor.createOrReplaceTempView("ancestor");
    return Map.of("ancestor", ancestor, "origin", spark.sql(ORIGINS).localCheckpoint());
  }
}
