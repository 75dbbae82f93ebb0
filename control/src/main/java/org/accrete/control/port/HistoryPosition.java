package org.accrete.control.port;

import java.util.HexFormat;
import org.accrete.core.wire.Tag;

/**
 * One committed version of one cluster's state.
 *
 * @param cluster the cluster's id, or 0 for a node that has never joined one
 * @param term the number of the leader that committed the version
 */
public record HistoryPosition(@Tag(1) long cluster, @Tag(2) long term, @Tag(3) long version) {
  public static final HistoryPosition NONE = new HistoryPosition(0, 0, 0);

  public boolean hasCluster() {
    return cluster != 0;
  }

  /** A cluster's id as operators see it. */
  public static String format(long cluster) {
    return HexFormat.of().toHexDigits(cluster);
  }
}
