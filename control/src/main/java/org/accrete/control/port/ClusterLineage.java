package org.accrete.control.port;

import java.util.List;

/**
 * The cluster that some credentials are for.
 *
 * @param cluster its id; 0 in credentials that are older than {@code accrete init}
 * @param replaced the clusters that it was recovered from, whose nodes' folders it takes over
 */
public record ClusterLineage(long cluster, List<Long> replaced) {
  public static final ClusterLineage UNKNOWN = new ClusterLineage(0, List.of());

  /** Whether a folder of that cluster may be used with these credentials. */
  public boolean admits(long folder) {
    return cluster == 0 || folder == 0 || folder == cluster || replaced.contains(folder);
  }
}
