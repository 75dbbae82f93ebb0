package org.accrete.server.consensus;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Read;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults, and why. */
final class RatisSettings {
  static final int ENTRIES_PER_SNAPSHOT = 1024;
  private static final long LEAST_TIMEOUT_MILLIS = 1500;
  private static final long MEBIBYTE = 1 << 20;
  static final long MAX_ENTRY_BYTES = 16 * MEBIBYTE;
  static final long SNAPSHOT_CHUNK_BYTES = MEBIBYTE;

  private RatisSettings() {}

  static RaftProperties of(Path folder, Duration failureTimeout) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new LinkRpcType());
    // Given one folder that it fails to list, Ratis takes the log for new and erases it. Given
    // two, it fails instead. The second never exists.
    RaftServerConfigKeys.setStorageDir(
        properties, List.of(folder.toFile(), folder.resolve("none").toFile()));
    // Otherwise Ratis deletes what it fails to read. LogRecovery has dealt with real damage.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    Read.setOption(properties, Read.Option.LINEARIZABLE);
    // One thread hands proposals over, so that they reach the log in the order they were made.
    ThreadPool.setClientCached(properties, false);
    ThreadPool.setClientSize(properties, 1);
    timing(properties, failureTimeout);
    sizes(properties);
    return properties;
  }

  /**
   * {@link ElectionMonitor} calls elections first; these timeouts are the fallback. A leader steps
   * down if no follower has answered for the longest of them, and a follower answers only after its
   * fsync, which may queue behind an index build's writes.
   */
  private static void timing(RaftProperties properties, Duration failureTimeout) {
    long floor = Math.max(LEAST_TIMEOUT_MILLIS, failureTimeout.toMillis());
    Rpc.setTimeoutMin(properties, millis(floor));
    Rpc.setTimeoutMax(properties, millis(3 * floor));
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(floor));
    // By default a server shuts down for good after a pause of one minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
  }

  private static void sizes(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(SNAPSHOT_CHUNK_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + Long.BYTES));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(4 * MEBIBYTE));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(MEBIBYTE));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(8 * MEBIBYTE));
    // A coordinator that is away must not make the others' logs grow.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_SNAPSHOT);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 1);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
