package org.accrete.verification.faults.promises;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;

/**
 * Promise 4: after a crash, only the lost share of a derived table is made again.
 *
 * <p>A status lists each rebuild, with its number of partitions. A crash can take no more than one
 * host or rack was ever seen to own. A kept index may have lost parts just before the query began.
 */
final class OnlyLostPartsAreRebuilt implements Promise {
  private static final Pattern REBUILD = Pattern.compile("(\\d+) of \\d+ partitions, lost from .*");

  @Override
  public Stream<String> breaches(History history) {
    int share =
        history.clusters().stream().mapToInt(seen -> largestShare(seen.value())).max().orElse(0);
    return history.queries().stream()
        .filter(query -> !QueriesNeverRestart.isExcused(history, query))
        .flatMap(query -> excessive(query, share * Math.max(1, history.faultsOf(query).size())));
  }

  private static Stream<String> excessive(QueryHistory query, int mostLost) {
    return query.statuses().stream()
        .flatMap(seen -> seen.value().stages().stream())
        .map(QueryStatus.Stage::title)
        .distinct()
        .map(REBUILD::matcher)
        .filter(title -> title.matches() && Integer.parseInt(title.group(1)) > mostLost)
        .map(title ->
            "%s rebuilt %s, but its faults can have taken only %d"
                .formatted(query.name(), title.group(), mostLost));
  }

  private static int largestShare(ClusterStatus cluster) {
    Map<String, Integer> owned = new HashMap<>();
    cluster
        .nodes()
        .forEach(node ->
            owned.merge(
                Objects.requireNonNullElse(node.rack(), node.host()),
                node.partitions(),
                Integer::sum));
    return owned.values().stream().max(Integer::compare).orElse(0);
  }
}
