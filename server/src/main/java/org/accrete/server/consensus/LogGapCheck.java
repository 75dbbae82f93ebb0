package org.accrete.server.consensus;

import java.io.IOException;
import java.util.LongSummaryStatistics;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/**
 * Damage can leave a log that ends before its snapshot, or begins after it. Ratis opens both, takes
 * new entries on top of the gap, and then spins for ever waiting to apply them. It cannot even be
 * closed by then, so the files are read once before it sees them.
 */
final class LogGapCheck {
  private LogGapCheck() {}

  /** Throws unless the readable entries, if there are any, meet the snapshot. */
  static void refuse(RaftStorage storage, long snapshotIndex) throws IOException {
    LongSummaryStatistics readable = new LongSummaryStatistics();
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          entry -> readable.accept(entry.getIndex()));
    }
    if (readable.getCount() > 0
        && (readable.getMax() < snapshotIndex || readable.getMin() > snapshotIndex + 1)) {
      throw new IOException(
          "entries %d to %d do not meet the snapshot at %d"
              .formatted(readable.getMin(), readable.getMax(), snapshotIndex));
    }
  }
}
