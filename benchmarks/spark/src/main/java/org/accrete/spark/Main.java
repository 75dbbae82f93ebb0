package org.accrete.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.graphx.GraphXUtils;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Takes PROGRAM INPUT OUTPUT CORES RUNS, and prints the seconds of the load and of each run. */
public record Main(SparkSession spark, Path input, int cores) {
  public static void main(String[] arguments) throws IOException {
    Path output = Path.of(arguments[2]);
    int cores = Integer.parseInt(arguments[3]);
    try (SparkSession spark = SparkSession.builder().config(tuned(cores, output)).getOrCreate()) {
      spark.sparkContext().setLogLevel("ERROR");
      long start = System.nanoTime();
      Job job = new Main(spark, Path.of(arguments[1]), cores).load(arguments[0]);
      printSecondsSince(start);
      Map<String, Dataset<Row>> outputs = Map.of();
      for (int run = Integer.parseInt(arguments[4]); run > 0; run--) {
        start = System.nanoTime();
        outputs = job.run();
        printSecondsSince(start);
      }
      outputs.forEach((name, rows) -> rows.write().parquet(output.resolve(name).toString()));
    }
  }

  private Job load(String program) {
    if (program.equals("lineage")) {
      return new Lineage(
          spark, read("member", "particle", "snapshot", "halo"), read("galaxy", "halo"));
    }
    Graphs graphs = new Graphs(spark, read("edge", "from", "to", "weight"), cores);
    if (program.equals("components")) {
      return graphs::components;
    }
    Dataset<Row> sources = read("source", "vertex");
    return () -> graphs.shortestPaths(sources);
  }

  private Dataset<Row> read(String relation, String... columns) {
    Path text = input.resolve(relation + ".facts");
    if (!Files.exists(text)) {
      return spark.read().parquet(input.resolve(relation + ".parquet").toString());
    }
    String schema =
        Stream.of(columns).map(name -> "`" + name + "` LONG").collect(Collectors.joining(", "));
    return spark.read().schema(schema).option("sep", "\t").csv(text.toString());
  }

  private static SparkConf tuned(int cores, Path scratch) {
    SparkConf settings =
        new SparkConf()
            .setMaster("local[" + cores + "]")
            .setAppName("peer")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.driver.bindAddress", "127.0.0.1")
            .set("spark.ui.enabled", "false")
            .set("spark.local.dir", scratch.resolve("shuffle").toString())
            .set("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
            .set("spark.sql.shuffle.partitions", Integer.toString(cores));
    GraphXUtils.registerKryoClasses(settings);
    return settings;
  }

  private static void printSecondsSince(long nanos) {
    System.out.println((System.nanoTime() - nanos) / 1e9);
  }
}
