package org.accrete.control.api;

import java.util.Optional;

/**
 * An edit of the {@link ClusterPolicy}. What is absent stays as it is.
 *
 * @param newSerial asks for a new token's serial number, of at least this much
 */
public record PolicyChange(
    Optional<Long> maxTimeMillis,
    Optional<Long> maxQuotaBytes,
    Optional<ClusterPolicy.Revocation> revocation,
    Optional<Long> newSerial) {
  public boolean setsLimits() {
    return maxTimeMillis.isPresent() || maxQuotaBytes.isPresent();
  }

  public static PolicyChange ofLimits(Optional<Long> maxTimeMillis, Optional<Long> maxQuotaBytes) {
    return new PolicyChange(maxTimeMillis, maxQuotaBytes, Optional.empty(), Optional.empty());
  }

  public static PolicyChange of(ClusterPolicy.Revocation revocation) {
    return new PolicyChange(
        Optional.empty(), Optional.empty(), Optional.of(revocation), Optional.empty());
  }

  public static PolicyChange ofNewToken(long leastSerial) {
    return new PolicyChange(
        Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(leastSerial));
  }
}
