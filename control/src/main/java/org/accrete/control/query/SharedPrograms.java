package org.accrete.control.query;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.memory.LruMap;
import org.accrete.core.wire.Footprint;

/**
 * Moves the text and the profile of a small query that ends into a {@link SharedProgram}, and back.
 */
final class SharedPrograms {
  private static final long REMEMBERED_BYTES = 1 << 20;

  private final WorkingState workingState;
  private final Catalogue state;

  /** The id of the latest with these rules. A new leader begins new ones. */
  private final LruMap<List<SharedProgram.NamedRule>, Long> latest = new LruMap<>(REMEMBERED_BYTES);

  SharedPrograms(WorkingState workingState) {
    this.workingState = workingState;
    state = workingState.state();
  }

  /** {@code costs} has those of every pipeline of the query's plan. */
  SharedProgram.Difference share(SubmissionEntry submission, List<Profile.RuleCost> costs) {
    String text = submission.request().program();
    List<SharedProgram.NamedRule> rules =
        costs.stream().map(SharedProgram.NamedRule::of).distinct().toList();
    SharedProgram shared =
        latest.find(rules).flatMap(id -> state.find(SharedProgram.class, id)).orElse(null);
    if (shared == null) {
      shared = new SharedProgram(submission.query(), text, rules);
      workingState.put(shared);
      latest.put(rules, shared.id(), Footprint.of(rules));
    }
    return shared.differenceOf(
        text, costs.stream().filter(cost -> cost.joined() + cost.derived() > 0).toList());
  }

  /** With its text, wherever that is kept. */
  static QueryRequest requestOf(SubmissionEntry submission, Catalogue state) {
    return restore(submission.query(), state, SharedProgram::textOf)
        .map(submission.request()::withProgram)
        .orElse(submission.request());
  }

  static Profile profileOf(QueryHistoryEntry history, Catalogue state) {
    return restore(history.query(), state, SharedProgram::profileOf)
        .map(costs -> history.profile().plus(0, costs))
        .orElse(history.profile());
  }

  private static <T> Optional<T> restore(
      long query, Catalogue state, BiFunction<SharedProgram, SharedProgram.Difference, T> part) {
    return state
        .find(QueryOutcome.class, query)
        .flatMap(QueryOutcome::sharedProgram)
        .map(own -> part.apply(state.get(SharedProgram.class, own.program()), own));
  }
}
