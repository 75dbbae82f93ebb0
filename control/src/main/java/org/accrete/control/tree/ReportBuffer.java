package org.accrete.control.tree;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.control.message.FileReport;
import org.accrete.core.env.NodeId;

/**
 * The reports of one subtree in one report version. The tree cannot change within a report version,
 * so a report that the parent has acknowledged need never be sent again.
 */
final class ReportBuffer {
  private record NumberedReport(FileReport report, long sequence) {}

  private final Map<NodeId, NumberedReport> latest = new TreeMap<>();
  private long sequence;
  private long acknowledged;
  private long sent;

  /** Returns whether the report is news. */
  boolean add(FileReport report) {
    NumberedReport known = latest.get(report.node());
    if (known != null && known.report.serial() >= report.serial()) {
      return false;
    }
    latest.put(report.node(), new NumberedReport(report, ++sequence));
    return true;
  }

  void acknowledge(long upTo) {
    acknowledged = Math.max(acknowledged, upTo);
  }

  boolean hasUnsent() {
    return sent < sequence;
  }

  long sequence() {
    return sequence;
  }

  List<FileReport> takeUnacknowledged() {
    sent = sequence;
    if (acknowledged >= sequence) {
      return List.of();
    }
    return latest.values().stream()
        .filter(numbered -> numbered.sequence > acknowledged)
        .map(NumberedReport::report)
        .toList();
  }
}
