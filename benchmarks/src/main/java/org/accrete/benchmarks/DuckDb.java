package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** DuckDB in memory, with the SQL that lies beside the programs. */
record DuckDb(BenchmarkOptions options) implements PeerEngine {
  @Override
  public String name() {
    return "duckdb";
  }

  @Override
  public boolean canAnswer(Workload workload) {
    return true;
  }

  @Override
  public Times time(WorkloadInstance instance, Path input, Path output, int runs)
      throws IOException {
    List<Double> seconds = new ArrayList<>();
    long start = System.nanoTime();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(connection, "SET threads = " + options.cores());
      execute(connection, "SET preserve_insertion_order = false");
      execute(connection, "SET temp_directory = '" + output.resolve("spill") + "'");
      start = System.nanoTime();
      for (RowSource source : instance.sources()) {
        execute(connection, load(source.schema(), input));
      }
      seconds.add(TimedRun.secondsSince(start));
      while (seconds.size() <= runs) {
        start = System.nanoTime();
        for (String statement : instance.workload().sql().split(";", -1)) {
          execute(connection, statement);
        }
        seconds.add(TimedRun.secondsSince(start));
      }
      for (String relation : instance.expected().keySet()) {
        Path file = Files.createDirectory(output.resolve(relation)).resolve("rows.parquet");
        execute(connection, "COPY " + relation + " TO '" + file + "'");
      }
      return new Times(seconds, Optional.empty(), 0);
    } catch (SQLException e) {
      Optional<String> why = ("" + e.getMessage()).lines().findFirst();
      return new Times(seconds, why.or(() -> Optional.of("failed")), TimedRun.secondsSince(start));
    }
  }

  private String load(RelationSchema schema, Path folder) {
    Path stem = folder.resolve(schema.relation());
    String columns =
        schema.columns().stream()
            .map(column -> "'" + column + "': 'BIGINT'")
            .collect(Collectors.joining(", "));
    String from =
        options.text
            ? "read_csv('%s.facts', delim = '\t', header = false, auto_detect = false, columns = {%s})"
                .formatted(stem, columns)
            : "'" + stem + ".parquet'";
    return "CREATE TABLE \"" + schema.relation() + "\" AS FROM " + from;
  }

  private void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(options.timeLimitSeconds);
      statement.execute(sql);
    }
  }
}
