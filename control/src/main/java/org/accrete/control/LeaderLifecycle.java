package org.accrete.control;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.accrete.control.leader.Leader;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Leader} whenever consensus says that this coordinator leads, and ends it after.
 */
final class LeaderLifecycle {
  private static final int TIMEOUTS_TO_CONFIRM = 2;

  private record Confirmation(
      OptionalLong term, HistoryPosition lacked, long askedAt, CompletableFuture<Void> outcome) {
    boolean succeeded() {
      return outcome.state() == Future.State.SUCCESS;
    }
  }

  private final LeaderContext context;
  private final TreeNode treeNode;

  private @Nullable Leader leader;
  private @Nullable Confirmation confirmation;
  private long term;
  private long termsLed;
  private boolean handedOver;
  private Optional<String> reasonNotToLead = Optional.empty();
  private long retryAt = Long.MIN_VALUE;

  LeaderLifecycle(LeaderContext context, TreeNode treeNode) {
    this.context = context;
    this.treeNode = treeNode;
  }

  Optional<Leader> leader() {
    return Optional.ofNullable(leader);
  }

  void step() {

    OptionalLong leading = context.consensus().leadingTerm();
    long now = context.scheduler().nanos();
    if (leader != null && (leader.isDeposed() || !leading.equals(OptionalLong.of(term)))) {
      leader = null;
      context.planningPool().cancelAll();
      retryAt = now + context.timings().heartbeatNanos();
    }
    if (leader == null && leading.isPresent() && now >= retryAt && mayLead(now)) {
      term = leading.getAsLong();
      OptionalLong silentNanos = treeNode.pingedAt().stream().map(at -> now - at).findAny();
      leader =
          new Leader(
              context, context.self().incarnation() + ++termsLed, silentNanos, treeNode::update);
    }
    if (leader != null) {
      leader.step();
    }
    handOverIfNotSynced();
  }

  /** Once in each outage, since the other coordinators may share the file system that hangs. */
  private void handOverIfNotSynced() {
    if (context.folder().reasonNotSynced().isEmpty()) {
      handedOver = false;
    } else if (leader != null && !handedOver) {
      handedOver = true;
      context.consensus().voters().voting().stream()
          .filter(node -> !node.equals(context.self().id()))
          .sorted()
          .findFirst()
          .ifPresent(context.consensus()::handOver);
    }
  }

  /** Why this node does not lead although it was elected, if that is so. */
  Optional<String> reasonNotToLead() {
    return context.consensus().leadingTerm().isPresent() ? reasonNotToLead : Optional.empty();
  }

  /** Whether the log includes the last state that this node acted on. */
  private boolean mayLead(long now) {
    Optional<HistoryPosition> lacked =
        Optional.of(treeNode.sharedState().position())
            .filter(this::isLacked)
            .or(() -> context.folder().recordedElsewhere().filter(this::isLacked));
    retryAt = now + context.timings().heartbeatNanos();
    confirmation = lacked.isEmpty() ? null : confirmation;
    reasonNotToLead = lacked.flatMap(position -> confirmedReason(position, now));
    return lacked.isEmpty();
  }

  /**
   * A deposed leader's log lacks its successor's decisions, and no folder is to blame for that. So
   * only a position counts that was seen before the log last caught up.
   */
  private Optional<String> confirmedReason(HistoryPosition lacked, long now) {
    OptionalLong leading = context.consensus().leadingTerm();
    if (confirmation == null
        || !confirmation.term().equals(leading)
        || (confirmation.succeeded()
            ? !isLacked(confirmation.lacked())
            : now - confirmation.askedAt()
                > TIMEOUTS_TO_CONFIRM * context.timings().silenceNanos())) {
      confirmation = new Confirmation(leading, lacked, now, context.consensus().confirm());
      return Optional.empty();
    }
    return confirmation.succeeded() ? reasonIfLogLacks(confirmation.lacked()) : Optional.empty();
  }

  private boolean isLacked(HistoryPosition position) {
    return reasonIfLogLacks(position).isPresent();
  }

  private Optional<String> reasonIfLogLacks(HistoryPosition position) {
    return context.committedState().reasonNotToLead(context.self().id(), position);
  }
}
