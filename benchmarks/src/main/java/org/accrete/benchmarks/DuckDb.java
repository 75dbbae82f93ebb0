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
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** DuckDB in memory, with the SQL that lies beside the programs. */
record DuckDb(BenchmarkOptions options) implements PeerEngine {
  private static final String INCLUDE = "-- include ";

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
    return time(
        instance.workload().programName(),
        instance.sources().stream().map(RowSource::schema).toList(),
        instance.expected().keySet(),
        input,
        output,
        runs);
  }

  /** The same for any program that has SQL of its name. */
  Times time(
      String program,
      List<RelationSchema> inputs,
      Set<String> outputs,
      Path input,
      Path output,
      int runs)
      throws IOException {
    List<String> statements = statements(program);
    List<Double> seconds = new ArrayList<>();
    long start = System.nanoTime();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(connection, "SET threads = " + options.cores());
      execute(connection, "SET preserve_insertion_order = false");
      execute(connection, "SET temp_directory = '" + output.resolve("spill") + "'");
      start = System.nanoTime();
      for (RelationSchema schema : inputs) {
        execute(connection, load(schema, input));
      }
      seconds.add(TimedRun.secondsSince(start));
      while (seconds.size() <= runs) {
        start = System.nanoTime();
        for (String statement : statements) {
          execute(connection, statement);
        }
        seconds.add(TimedRun.secondsSince(start));
      }
      for (String relation : outputs) {
        Path file = Files.createDirectory(output.resolve(relation)).resolve("rows.parquet");
        execute(connection, "COPY (FROM " + relation + ") TO '" + file + "'");
      }
      return new Times(seconds, Optional.empty(), 0);
    } catch (SQLException e) {
      Optional<String> why = ("" + e.getMessage()).lines().findFirst();
      return new Times(seconds, why.or(() -> Optional.of("failed")), TimedRun.secondsSince(start));
    }
  }

  /** A line {@code -- include NAME} stands for the statements of that file. */
  private static List<String> statements(String name) throws IOException {
    List<String> statements = new ArrayList<>();
    String text = Workload.resource("duckdb/" + name + ".sql");
    for (String piece : text.replaceAll("(?m)^-- include .*", "$0;").split(";", -1)) {
      if (piece.strip().startsWith(INCLUDE)) {
        statements.addAll(statements(piece.strip().substring(INCLUDE.length())));
      } else if (!piece.isBlank()) {
        statements.add(piece);
      }
    }
    return statements;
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
