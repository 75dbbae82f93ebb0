package org.accrete.control.gateway;

import org.accrete.control.api.Invocation;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderRequest;
import org.accrete.core.wire.Codec;

/** Refuses oversized requests where they enter, so that they never reach a coordinator. */
final class RequestLimits {
  /**
   * For all that a request holds besides a program, facts, a load's relations or a block's
   * statistics.
   */
  private static final int MOST_OTHER_BYTES = 64 << 10;

  private RequestLimits() {}

  static void check(LeaderRequest request, int encodedBytes) {
    long payloadBytes =
        switch (request) {
          case LeaderRequest.Submit submit -> check(submit.query());
          case LeaderRequest.Explain explain -> check(explain.query());
          case LeaderRequest.RestoreRecipe restore -> {
            check(restore.restored().recipe().request());
            yield encodedBytes;
          }
          case LeaderRequest.RecordBlocks _, LeaderRequest.ReportPasses _ -> encodedBytes;
          case LeaderRequest.BeginLoad begin -> check(begin.load());
          case LeaderRequest.BeginReplacement begin -> check(begin.load());
          case LeaderRequest.BeginSnapshotDrop drop -> checkId(drop.requestId());
          case LeaderRequest.AddTag tag -> checkId(tag.requestId());
          case LeaderRequest.RemoveTag untag -> checkId(untag.requestId());
          case LeaderRequest.BeginRefresh refresh -> checkId(refresh.requestId());
          case LeaderRequest.Drop drop -> checkId(drop.requestId());
          case LeaderRequest.DropViews drop -> checkId(drop.requestId());
          default -> 0;
        };
    if (encodedBytes - payloadBytes > MOST_OTHER_BYTES) {
      throw Refusal.badRequest(
          "a request's names and columns may take %d KiB together"
              .formatted(MOST_OTHER_BYTES >> 10));
    }
  }

  private static long check(QueryRequest query) {
    QueryRequest.checkProgram(query.programName(), query.program());
    if (query.bytes() > QueryRequest.MAX_BYTES) {
      throw Refusal.badRequest(
          "a query's program and facts may take %d MiB; load larger relations into a data set"
              .formatted(QueryRequest.MAX_BYTES >> 20));
    }
    int optionBytes = Codec.encode(Invocation.class, query.invocation()).length;
    return checkId(query.requestId())
        + query.bytes()
        + Math.min(optionBytes, QueryRequest.MAX_PROGRAM_BYTES);
  }

  /**
   * A restore brings all of a data set's relations at once, however many loads first brought them.
   * The leader limits those, and all that describes them.
   */
  private static long check(LoadRequest load) {
    var _ = checkId(load.requestId());
    return Codec.encode(LoadRequest.class, load).length
        - load.dataset().length()
        - load.clusterBy().stream().mapToLong(column -> column.length() + 1L).sum();
  }

  private static int checkId(String requestId) {
    NameLimit.check("a request id", requestId);
    return requestId.length();
  }
}
