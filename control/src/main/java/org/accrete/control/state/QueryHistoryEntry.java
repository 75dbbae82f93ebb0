package org.accrete.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryReport;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Tag;

/** What has happened to a query, apart from its running stage. No answer depends on it. */
@Tag(14)
public record QueryHistoryEntry(
    @Tag(1) long query,
    @Tag(2) long joined,
    @Tag(3) long bytesSent,
    @Tag(4) List<QueryReport.Stage> stages,
    @Tag(5) List<Recovery> recoveries,
    @Tag(6) Profile profile,
    @Tag(7) List<Outage> outages,
    @Tag(8) ResourceUsage resources)
    implements CatalogueEntry {
  /**
   * The whole entry is logged again after each stage. Beyond this many, the oldest are left out.
   */
  private static final int MOST_STAGES = 1000;

  /** Earlier stages keep no counts by rule and by relation. */
  private static final int DETAILED_STAGES = 50;

  /** Time that passed while no coordinator ran, and that the cluster's clock leaves out. */
  public record Outage(@Tag(1) long atMillis, @Tag(2) long millis) {}

  /**
   * A fault, the epoch that it ended, and when everything that it cost had been redone.
   *
   * @param handoverMillis what it cost after that, until the placement was even again
   */
  public record Recovery(
      @Tag(1) String cause,
      @Tag(2) long epoch,
      @Tag(3) long atMillis,
      @Tag(4) Optional<Long> redoneAtMillis,
      @Tag(5) long handoverMillis) {
    public static Recovery begun(String cause, long epoch, long atMillis) {
      return new Recovery(cause, epoch, atMillis, Optional.empty(), 0);
    }

    public Recovery plusHandover(long millis) {
      return new Recovery(cause, epoch, atMillis, redoneAtMillis, handoverMillis + millis);
    }

    public Recovery redoneAt(long millis) {
      return redoneAtMillis.isPresent()
          ? this
          : new Recovery(cause, epoch, atMillis, Optional.of(millis), handoverMillis);
    }
  }

  public static QueryHistoryEntry empty(long query) {
    return new QueryHistoryEntry(
        query, 0, 0, List.of(), List.of(), Profile.EMPTY, List.of(), ResourceUsage.NONE);
  }

  public QueryHistoryEntry withStage(
      QueryReport.Stage stage,
      long moreJoined,
      long moreBytes,
      long busyNanos,
      List<Profile.RuleCost> costs) {
    List<QueryReport.Stage> longer =
        new ArrayList<>(
            stages.subList(Math.max(0, stages.size() + 1 - MOST_STAGES), stages.size()));
    longer.add(stage);
    int aged = longer.size() - 1 - DETAILED_STAGES;
    if (aged >= 0) {
      longer.set(aged, longer.get(aged).withoutCounts());
    }
    return new QueryHistoryEntry(
        query,
        joined + moreJoined,
        bytesSent + moreBytes,
        List.copyOf(longer),
        recoveries,
        profile.plus(busyNanos, costs),
        outages,
        resources.plus(stage.usage().resources()));
  }

  public QueryHistoryEntry plusResources(ResourceUsage used) {
    return new QueryHistoryEntry(
        query, joined, bytesSent, stages, recoveries, profile, outages, resources.plus(used));
  }

  public QueryHistoryEntry withRecoveries(List<Recovery> replacement) {
    return new QueryHistoryEntry(
        query, joined, bytesSent, stages, List.copyOf(replacement), profile, outages, resources);
  }

  public QueryHistoryEntry withOutage(Outage outage) {
    List<Outage> longer = Stream.concat(outages.stream(), Stream.of(outage)).toList();
    return new QueryHistoryEntry(
        query, joined, bytesSent, stages, recoveries, profile, longer, resources);
  }

  /** The time that really passed between two readings of the cluster's clock. */
  public double secondsBetween(long fromMillis, long toMillis) {
    long leftOut =
        outages.stream()
            .filter(outage -> fromMillis <= outage.atMillis && outage.atMillis < toMillis)
            .mapToLong(Outage::millis)
            .sum();
    return (toMillis - fromMillis + leftOut) / 1e3;
  }

  /** The latest fault, unless the query has got over it. */
  public Optional<Recovery> openRecovery() {
    return recoveries.isEmpty() || recoveries.getLast().redoneAtMillis.isPresent()
        ? Optional.empty()
        : Optional.of(recoveries.getLast());
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.HISTORY, query);
  }
}
