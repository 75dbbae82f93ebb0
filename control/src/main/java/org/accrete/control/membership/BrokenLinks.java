package org.accrete.control.membership;

import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.core.env.NodeId;
import org.jspecify.annotations.Nullable;

/** A link that breaks may have lost frames, so its epoch must end. Only the first one matters. */
final class BrokenLinks {
  record BrokenLink(NodeId from, NodeId to, long epoch, long atMillis) {
    String cause() {
      return "the link from " + from + " to " + to + " broke";
    }
  }

  private final WorkingState workingState;
  private final Catalogue state;
  private final FailureDetector detector;
  private final EpochBackoff backoff = new EpochBackoff();
  private @Nullable BrokenLink first;

  BrokenLinks(WorkingState workingState, FailureDetector detector) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.detector = detector;
  }

  /** Notes a break in the present epoch. */
  void broke(NodeId from, NodeId to) {
    long epoch = state.epoch().number();
    if (first == null || first.epoch != epoch) {
      first = new BrokenLink(from, to, epoch, workingState.millis());
    }
  }

  /** The link for which an epoch should start now. It is taken to start. */
  Optional<BrokenLink> takeDue() {
    return Optional.ofNullable(first)
        .filter(this::isAllThatIsWrong)
        .filter(link -> backoff.allows(link.atMillis, workingState.millis()));
  }

  /**
   * If either end has died instead, its eviction will start the epoch. The break is reported again
   * and again, and each report makes both ends suspect, so one answer since the break must do.
   */
  private boolean isAllThatIsWrong(BrokenLink link) {
    long agoNanos = (workingState.millis() - link.atMillis) * 1_000_000;
    return link.epoch == state.epoch().number()
        && Stream.of(link.from, link.to)
            .allMatch(end ->
                state.view().isLive(end)
                    && (!detector.isSuspected(end) || detector.wasHeardWithin(end, agoNanos)));
  }
}
