package org.accrete.control.api;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.wire.Tag;

/**
 * What the operator has decided about analysts. The ceilings do not bind the operator.
 *
 * @param maxTimeMillis the longest time limit, and that of a query which names none
 * @param maxQuotaBytes the largest quota; 0 if that is the default quota
 * @param lastSerial that of the newest token. Serials rise, whatever the nodes' clocks say
 */
public record ClusterPolicy(
    @Tag(1) long maxTimeMillis,
    @Tag(2) long maxQuotaBytes,
    @Tag(3) List<Revocation> revoked,
    @Tag(4) long lastSerial) {
  /** A forgotten negative cycle never grows, so only time can end it. */
  public static final ClusterPolicy DEFAULT =
      new ClusterPolicy(Duration.ofDays(1).toMillis(), 0, List.of(), 0);

  /** An analyst's tokens whose serial numbers lie in a range, ends included. */
  public record Revocation(
      @Tag(1) String analyst, @Tag(2) long firstSerial, @Tag(3) long lastSerial) {
    /** One from 0 onwards is meant for all of the analyst's tokens so far. */
    public boolean coversEveryToken() {
      return firstSerial == 0 && lastSerial > 0;
    }

    private Revocation reaching(long newestSerial) {
      return coversEveryToken()
          ? new Revocation(analyst, 0, Math.max(lastSerial, newestSerial))
          : this;
    }
  }

  private boolean revokes(String analyst, long serial) {
    return revoked.stream()
        .anyMatch(each ->
            each.analyst.equals(analyst)
                && each.firstSerial <= serial
                && serial <= each.lastSerial);
  }

  /** Refuses a token that has been revoked. */
  public void checkToken(Caller caller, long serial) {
    if (revokes(caller.analyst(), serial)) {
      throw new Refusal(
          Refusal.Kind.UNAUTHENTICATED, "the token was revoked; ask the operator for another");
    }
  }

  public ClusterPolicy with(PolicyChange change) {
    return new ClusterPolicy(
        change.maxTimeMillis().orElse(maxTimeMillis),
        change.maxQuotaBytes().orElse(maxQuotaBytes),
        Stream.concat(
                revoked.stream(),
                change.revocation().stream().map(each -> each.reaching(lastSerial)))
            .distinct()
            .toList(),
        change.newSerial().map(this::unusedFrom).orElse(lastSerial));
  }

  public ClusterPolicy withLastSerial(long serial) {
    return new ClusterPolicy(maxTimeMillis, maxQuotaBytes, revoked, serial);
  }

  private long unusedFrom(long serial) {
    long used = revoked.stream().mapToLong(Revocation::lastSerial).reduce(lastSerial, Math::max);
    return Math.max(serial, used + 1);
  }
}
