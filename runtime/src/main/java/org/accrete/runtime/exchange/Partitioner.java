package org.accrete.runtime.exchange;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.table.KeyColumns;

/** Works out which partition each row of a channel is for. */
public final class Partitioner {
  /** The row is for every partition. */
  static final int ALL = -1;

  static final int NOWHERE = -2;

  private final Route route;
  private final boolean hubsOnly;
  private final int partitions;
  private final KeyColumns key;
  private final KeyColumns spread;
  private final long[] hubs;
  private final long[] hashes;
  private final long[] spreadHashes;

  /** Rules most keys out as hubs with one test. */
  private final boolean[] mayBeHub = new boolean[1 << 12];

  private int[] relayByPartition = {};

  Partitioner(Channel channel, int partitions, int vectorRows) {
    this(channel.types(), channel.route(), channel.hubsOnly(), partitions, vectorRows);
  }

  /** For rows that take no channel. */
  public Partitioner(List<Type> types, Route route, int partitions, int vectorRows) {
    this(types, route, false, partitions, vectorRows);
  }

  private Partitioner(
      List<Type> types, Route route, boolean hubsOnly, int partitions, int vectorRows) {
    this.route = route;
    this.hubsOnly = hubsOnly;
    this.partitions = partitions;
    Route.Sliced general =
        switch (route) {
          case Route.Sliced sliced -> sliced;
          case Route.Hashed hashed -> new Route.Sliced(hashed.key(), List.of(), List.of());
          default -> new Route.Sliced(List.of(), List.of(), List.of());
        };
    key = new KeyColumns(types, general.key());
    spread = new KeyColumns(types, general.spread());
    hubs = general.hubs().stream().mapToLong(Long::longValue).sorted().toArray();
    for (long hub : hubs) {
      mayBeHub[(int) hub & (mayBeHub.length - 1)] = true;
    }
    hashes = new long[vectorRows];
    spreadHashes = new long[hubs.length == 0 ? 0 : vectorRows];
  }

  void sendViaRelays(int[] byPartition) {
    relayByPartition = byPartition;
  }

  /** Sets {@code targets[0..count)} for rows that are now in partition {@code from}. */
  public void route(long[][] columns, int count, int from, int[] targets) {
    if (route instanceof Route.Everywhere || route instanceof Route.Anywhere) {
      Arrays.fill(targets, 0, count, route instanceof Route.Everywhere ? ALL : from);
      return;
    }
    key.hashAll(columns, count, hashes);
    for (int i = 0; i < count; i++) {
      targets[i] = Hashing.partition(hashes[i], partitions);
    }
    for (int i = 0; relayByPartition.length > 0 && i < count; i++) {
      targets[i] = relayByPartition[targets[i]];
    }
    if (hubsOnly) {
      Arrays.fill(targets, 0, count, NOWHERE);
    }
    if (hubs.length > 0) {
      sliceHubs(columns, count, targets);
    }
  }

  /** Lists the rows that may be for a wanted partition, and says how many they are. */
  int chooseFor(boolean[] wanted, long[][] columns, int count, int from, int[] chosen) {
    route(columns, count, from, chosen);
    int kept = 0;
    for (int row = 0; row < count; row++) {
      int target = chosen[row];
      chosen[kept] = row;
      kept += target < 0 || wanted[target] ? 1 : 0;
    }
    return kept;
  }

  private void sliceHubs(long[][] columns, int count, int[] targets) {
    boolean broadcast = spread.columns().length == 0;
    spread.hashAll(columns, count, spreadHashes);
    for (int i = 0; i < count; i++) {
      if (mayBeHub[(int) hashes[i] & (mayBeHub.length - 1)]
          && Arrays.binarySearch(hubs, hashes[i]) >= 0) {
        targets[i] = broadcast ? ALL : Hashing.partition(spreadHashes[i], partitions);
      }
    }
  }
}
