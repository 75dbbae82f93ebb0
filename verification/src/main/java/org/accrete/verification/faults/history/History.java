package org.accrete.verification.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.Json;
import org.accrete.client.api.QueryStatus;
import org.accrete.verification.faults.history.Event.Asked;
import org.accrete.verification.faults.history.Event.Dropping;
import org.accrete.verification.faults.history.Event.Exchange;
import org.accrete.verification.faults.history.Event.Read;

/** A record and its faults, arranged for the checkers. Every reply counts, also unwanted ones. */
public final class History {
  private final List<Event> events;
  private final List<Fault> faults;
  private final List<QueryHistory> queries;
  private final List<TimedRecovery> recoveries;

  public History(List<Event> events, List<Fault> faults) {
    this.events = events;
    this.faults = faults;
    Map<String, List<TimedReply<QueryStatus>>> statuses =
        statuses().collect(Collectors.groupingBy(seen -> seen.value().program()));
    Map<String, List<Read>> reads = all(Read.class).collect(Collectors.groupingBy(Read::name));
    this.queries =
        all(Asked.class)
            .map(asked ->
                new QueryHistory(
                    asked,
                    statuses.getOrDefault(asked.name(), List.of()),
                    reads.getOrDefault(asked.name(), List.of())))
            .toList();
    this.recoveries = queries.stream().flatMap(TimedRecovery::of).toList();
  }

  public <T extends Event> Stream<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  public List<Fault> faults() {
    return faults;
  }

  public List<QueryHistory> queries() {
    return queries;
  }

  public List<TimedRecovery> recoveries() {
    return recoveries;
  }

  public Optional<QueryHistory> query(String name) {
    return queries.stream().filter(query -> query.name().equals(name)).findFirst();
  }

  public List<TimedReply<ClusterStatus>> clusters() {
    return replies("GET cluster", ClusterStatus.class).toList();
  }

  public List<TimedReply<DatasetInfo.Listing>> datasets() {
    return replies("GET datasets", DatasetInfo.Listing.class).toList();
  }

  /** When a client first set about deleting the data set or query; never, if none did. */
  public long droppedAt(String subject) {
    return all(Dropping.class)
        .filter(dropping -> dropping.subject().equals(subject))
        .mapToLong(Dropping::at)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The faults that were in force at some time in the span. An operator's work is no fault. */
  public List<Fault> faultsDuring(long from, long to) {
    return faults.stream().filter(fault -> !fault.isUpkeep() && fault.overlaps(from, to)).toList();
  }

  /** Those that were in force between its first turn and its end. */
  public List<Fault> faultsOf(QueryHistory query) {
    return faultsDuring(query.started(), query.ended());
  }

  /** The successful replies to requests whose method and target match, as they arrived. */
  public <T> Stream<TimedReply<T>> replies(String request, Class<T> type) {
    Predicate<String> wanted = Pattern.compile(request).asMatchPredicate();
    return all(Exchange.class)
        .filter(each -> each.status() == 200 && wanted.test(each.method() + " " + each.target()))
        .sorted(Comparator.comparingLong(Exchange::answered))
        .map(each -> new TimedReply<>(each, Json.decode(type, each.reply().getBytes(UTF_8))));
  }

  private Stream<TimedReply<QueryStatus>> statuses() {
    Stream<TimedReply<QueryStatus>> listed =
        replies("GET queries", QueryStatus.Listing.class)
            .flatMap(seen ->
                seen.value().queries().stream()
                    .map(status -> new TimedReply<>(seen.exchange(), status)));
    return Stream.concat(
            listed,
            replies(
                "POST queries(/[^/]+/cancel|\\?if_match=.*)?|GET queries/[^/]+", QueryStatus.class))
        .sorted(Comparator.comparingLong(TimedReply::answered));
  }
}
