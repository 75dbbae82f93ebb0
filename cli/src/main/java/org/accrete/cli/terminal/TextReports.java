package org.accrete.cli.terminal;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.core.query.QueryState;

/** The API's answers as text for people. */
public final class TextReports {
  private TextReports() {}

  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static String cluster(ClusterStatus cluster) {
    TextTable nodes =
        new TextTable().row("NODE", "HOST", "PID", "STATE", "ROLE", "THREADS", "PARTITIONS");
    for (ClusterStatus.Member node : cluster.nodes()) {
      nodes.row(
          node.id() + (node.name().equals(node.id()) ? "" : " (" + node.name() + ")"),
          node.host() + (node.rack() == null ? "" : " in " + node.rack()),
          node.pid(),
          word(node.state())
              + (node.sick() == null ? "" : ", sick " + word(node.sick()))
              + (node.draining() ? ", draining" : ""),
          node.leader() ? "leader" : node.coordinator() ? "coordinator" : "worker",
          node.threads(),
          node.partitions());
    }
    return nodes
        + "\nEpoch "
        + cluster.epoch()
        + ". "
        + health(cluster)
        + cluster.warnings().stream()
            .map(warning -> "\nWarning: " + warning + ".")
            .collect(joining())
        + "\nConsole: "
        + cluster.url()
        + " (open it with `accrete console`)";
  }

  private static String health(ClusterStatus cluster) {
    if (cluster.coordinatorsVoting() == cluster.coordinators()) {
      return (cluster.degraded() ? "The cluster is degraded. " : "")
          + Objects.requireNonNullElseGet(cluster.redundancyWarning(), () -> copies(cluster));
    }
    return "The cluster is degraded: %d of %d coordinators are voting.%s"
        .formatted(
            cluster.coordinatorsVoting(),
            cluster.coordinators(),
            hasEveryCopy(cluster) ? "" : " " + copies(cluster));
  }

  private static boolean hasEveryCopy(ClusterStatus cluster) {
    return cluster.lost().isEmpty()
        && cluster.underReplicated() == 0
        && cluster.copiesPossible() == cluster.copies();
  }

  private static String copies(ClusterStatus cluster) {
    if (!cluster.lost().isEmpty()) {
      return "Data is LOST: "
          + Units.plural(cluster.lost().size(), "relation")
          + " cannot be read whole.";
    } else if (cluster.underReplicated() > 0) {
      return "Waiting for a copy: " + Units.plural(cluster.underReplicated(), "partition") + ".";
    } else if (!hasEveryCopy(cluster)) {
      return "Loaded and saved data is on only %d of %d hosts, until another is up and has room."
          .formatted(cluster.copiesPossible(), cluster.copies());
    }
    return cluster.copies() <= 2
        ? "Everything is on two hosts."
        : "Everything is on two hosts. Loaded and saved data is on " + cluster.copies() + ".";
  }

  /** Repeats are not counted in a large relation, but the same rows appended again are noticed. */
  public static String rows(DatasetInfo.Stored relation) {
    if (relation.exact()) {
      return Long.toString(relation.rows());
    }
    long again = relation.loadedRows() - relation.rows();
    return relation.loadedRows() + " loaded" + (again == 0 ? "" : ", " + again + " of them again");
  }

  public static String datasets(List<DatasetInfo> datasets) {
    TextTable grid = new TextTable().row("DATA SET", "OWNER", "ROWS", "SIZE", "RELATION");
    for (DatasetInfo dataset : datasets) {
      for (DatasetInfo.Stored relation : dataset.relations()) {

        grid.row(
            dataset.name(),
            dataset.owner(),
            rows(relation),
            Units.bytes(relation.bytes()),
            relation(relation));
      }
      if (!dataset.tags().isEmpty()) {
        grid.row(
            dataset.name(),
            dataset.owner(),
            "",
            "",
            dataset.tags().stream()
                .map(DatasetInfo.Tag::name)
                .collect(joining(", ", "(tags: ", ")")));
      }
      if (dataset.indexes() > 0) {
        grid.row(
            dataset.name(),
            dataset.owner(),
            "",
            Units.bytes(dataset.indexBytes()),
            "(kept indexes: " + dataset.indexes() + ")");
      }
    }
    return grid.toString();
  }

  /** Its declaration, and what is wrong with it. */
  public static String relation(DatasetInfo.Stored relation) {
    String columns =
        relation.columns().stream()
            .map(column -> column.name() + ": " + word(column.type()))
            .collect(joining(", ", relation.name() + "(", ")"));
    return columns
        + (relation.lost() ? "  LOST: a part is on no node that is up" : "")
        + (relation.stale() ? "  STALE: " + relation.staleReason() : "");
  }

  public static String queries(List<QueryStatus> queries) {
    TextTable grid =
        new TextTable().row("ID", "STATE", "TIME", "OWNER", "PROGRAM", "DATA SET", "REASON");
    for (QueryStatus query : queries) {
      grid.row(
          query.id(),
          word(query.state()),
          Units.seconds(query.seconds()),
          query.owner(),
          query.program(),
          Objects.requireNonNullElse(query.dataset(), "-"),
          reason(query).lines().findFirst().orElse(""));
    }
    return grid.toString();
  }

  public static String query(QueryStatus query) {
    StringBuilder text = new StringBuilder(headline(query)).append('\n');
    query.recoveries().forEach(recovery -> text.append(recovery(recovery)).append('\n'));
    return text + outputs(query.outputs());
  }

  /** How a query is doing, in one line unless its reason has more. */
  public static String headline(QueryStatus query) {
    String line =
        "Query "
            + query.id()
            + (query.state() == QueryState.FAILED ? " " : " is ")
            + word(query.state())
            + " after "
            + Units.seconds(query.seconds());
    QueryStatus.Running stage = query.progress();
    if (!reason(query).isEmpty()) {
      return line + ": " + reason(query);
    }
    line += ": " + Units.count(query.tuplesJoined()) + " tuples joined, ";
    return stage == null
        ? line + cost(query.cpuSeconds(), query.diskBytes(), query.networkBytes())
        : line
            + Units.count(stage.facts())
            + " facts, "
            + (stage.sealing() ? "storing " : Units.count(stage.pending()) + " pending in ")
            + stage.stage()
            + (stage.secondsLeft() == null
                ? ""
                : ", about "
                    + Math.round(Math.ceil(stage.secondsLeft()))
                    + (stage.sealing() ? " s left" : " s before storing"));
  }

  /** What a load cost, from the answer to its commit. */
  public static String cost(DatasetInfo loaded) {
    return cost(
        requireNonNull(loaded.cpuSeconds()),
        requireNonNull(loaded.diskBytes()),
        requireNonNull(loaded.networkBytes()));
  }

  static String cost(double cpuSeconds, long diskBytes, long networkBytes) {
    return "%s of CPU, %s written, %s sent"
        .formatted(Units.seconds(cpuSeconds), Units.bytes(diskBytes), Units.bytes(networkBytes));
  }

  public static String outputs(Map<String, OutputInfo> outputs) {
    TextTable grid = new TextTable();
    outputs.forEach((name, output) ->
        grid.row("", name, Units.plural(output.rows(), "row"), "digest " + output.digest()));
    return grid.toString();
  }

  public static String recovery(QueryStatus.Recovery recovery) {
    return "  At "
        + Units.seconds(recovery.atSeconds())
        + ", "
        + recovery.cause()
        + "; that cost "
        + Units.seconds(recovery.lostSeconds())
        + ".";
  }

  private static String reason(QueryStatus query) {
    return Objects.requireNonNullElse(query.reason(), "");
  }
}
