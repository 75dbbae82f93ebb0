package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterPolicy;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;

/** A query's time limit and quota, from what it asks for and what the operator allows. */
final class QueryLimitPolicy {
  /** Facts take up to three times their own size, with their index and room to grow. */
  private static final int TIMES_MEMORY = 8;

  /** A stage that only copies its input must pass, however large that is. */
  private static final int TIMES_INPUT = 4;

  private QueryLimitPolicy() {}

  /** Refuses an analyst's request for more than is allowed. It reads the {@code stored} tables. */
  static void check(
      Caller caller, QueryRequest request, Map<String, List<Long>> stored, Catalogue state) {
    ClusterPolicy policy = state.policy();
    if (caller.operator()) {
      return;
    } else if (request.timeLimitMillis() > policy.maxTimeMillis()) {
      throw tooMuch("a time limit of " + policy.maxTimeMillis() / 1000 + " s");
    }
    checkQuota(request, stored, state);
  }

  private static void checkQuota(
      QueryRequest request, Map<String, List<Long>> stored, Catalogue state) {
    ClusterPolicy policy = state.policy();
    List<Table> inputs = stored.values().stream().flatMap(List::stream).map(state::table).toList();
    long mostBytes =
        policy.maxQuotaBytes() > 0
            ? policy.maxQuotaBytes()
            : defaultQuotaBytes(inputs, state.members());
    if (request.quotaBytes() > mostBytes) {
      throw tooMuch("a quota of " + (mostBytes >> 20) + " MiB");
    }
  }

  /**
   * A saved request may date from before the ceilings, and its query is held to them as a running
   * one is. Only the default ceiling on quotas is not applied while a query runs.
   */
  static void checkSaved(
      Caller caller, QueryRequest request, Map<String, List<Long>> stored, Catalogue state) {
    if (!caller.operator() && state.policy().maxQuotaBytes() == 0) {
      checkQuota(request, stored, state);
    }
  }

  static long timeLimitMillis(SubmissionEntry submission, ClusterPolicy policy) {
    long asked = submission.request().timeLimitMillis();
    if (submission.isClustering()) {
      return Long.MAX_VALUE;
    } else if (asked <= 0) {
      return policy.maxTimeMillis();
    }
    return submission.caller().operator() ? asked : Math.min(asked, policy.maxTimeMillis());
  }

  static long quotaBytes(SubmissionEntry submission, StagePlan plan, Catalogue state) {
    long asked = submission.request().quotaBytes();
    long wanted = asked > 0 ? asked : defaultQuotaBytes(plan.inputs(), state.members());
    long ceiling = state.policy().maxQuotaBytes();
    return ceiling == 0
            || submission.isClustering()
            || (asked > 0 && submission.caller().operator())
        ? wanted
        : Math.min(wanted, ceiling);
  }

  /** Memory spills, so without a quota a recursion that never ends would fill every disk. */
  private static long defaultQuotaBytes(List<Table> inputs, List<Member> members) {
    long memoryBytes = members.stream().mapToLong(each -> each.identity().memoryBytes()).sum();
    long inputBytes =
        inputs.stream()
            .mapToLong(table -> table.statistics().rows() * table.types().size() * Long.BYTES)
            .sum();
    return TIMES_MEMORY * memoryBytes + TIMES_INPUT * inputBytes;
  }

  private static Refusal tooMuch(String ceiling) {
    return new Refusal(
        Refusal.Kind.FORBIDDEN,
        "analysts may ask for "
            + ceiling
            + " at most; the operator can raise that with `accrete limits`");
  }
}
