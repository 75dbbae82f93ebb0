package org.accrete.verification.simulator;

import java.util.List;
import java.util.Optional;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.StoredCodec;

/** Reads in the coordinators' log whether a node was rightly unknown to the cluster. */
final class MembershipLog {
  private MembershipLog() {}

  /** Whether the node had not yet joined at some time since the log had {@code since} entries. */
  static boolean wasRightlyAbsent(NodeId node, List<byte[]> log, int since) {
    Catalogue state = new Catalogue();
    long version = 0;
    boolean absent = since == 0;
    for (int entries = 1; entries <= log.size(); entries++) {
      LogEntry logEntry = StoredCodec.decode(LogEntry.class, log.get(entries - 1));
      Optional<Member> before = state.find(Member.class, node.address());
      if (logEntry.version() == version + 1) {
        version++;
        state.apply(logEntry.edits());
      }
      if (state.find(Member.class, node.address()).isEmpty()) {
        if (before.isPresent()) {
          return false;
        }
        absent |= entries >= since;
      }
    }
    return absent;
  }
}
