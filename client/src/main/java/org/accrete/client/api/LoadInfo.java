package org.accrete.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/loads/ID}: how a load is doing, and what it has cost.
 *
 * @param progress how much of its phase is done, from 0 to 1, if that is known
 * @param reason why it may be making no progress
 * @param seconds since it began, and until its commit
 * @param rows those stored so far, with any duplicates
 * @param remadeBlocks how many were made again, because their nodes were lost or lagged
 * @param complete whether the counts are final: its last copy exists, or a later load is committed
 */
public record LoadInfo(
    String id,
    String dataset,
    String owner,
    Phase phase,
    @Nullable Double progress,
    @Nullable String reason,
    double seconds,
    long rows,
    List<Span> phases,
    List<Recovery> recoveries,
    long remadeBlocks,
    boolean complete,
    long networkBytes,
    long diskBytes,
    double cpuSeconds) {
  /** What it is doing. */
  public enum Phase {
    STORING,
    CLUSTERING,
    COPYING,
    COMMITTED
  }

  /** A phase that it has been through, or is in. */
  public record Span(String title, double atSeconds, double seconds) {}

  /** One fault that it lived through, {@code atSeconds} after it began. */
  public record Recovery(String cause, double atSeconds) {}

  /** {@code GET /api/v1/loads}: the running loads and the latest committed ones, newest first. */
  public record Listing(List<LoadInfo> loads) {}

  /**
   * {@code GET /api/v1/loads/ID/profile}.
   *
   * @param time absent if the load was too short to measure
   */
  public record Profile(LoadInfo load, @Nullable TimeProfile time) {}
}
