package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Some frames pass at a fixed rate, in order. Those that still wait go on when it is healed. */
final class SlowLink {
  private final Timeline timeline;
  private final Predicate<Frame> affected;
  private final long bytesPerSecond;
  private final Consumer<Frame> onward;
  private final Deque<Frame> waiting = new ArrayDeque<>();

  SlowLink(
      Timeline timeline, Predicate<Frame> affected, long bytesPerSecond, Consumer<Frame> onward) {
    this.timeline = timeline;
    this.affected = affected;
    this.bytesPerSecond = bytesPerSecond;
    this.onward = onward;
  }

  /** Says whether it has taken the frame. */
  boolean offer(Frame frame) {
    if (!affected.test(frame)) {
      return false;
    }
    waiting.add(frame);
    if (waiting.size() == 1) {
      passNext();
    }
    return true;
  }

  void heal() {
    waiting.forEach(onward);
    waiting.clear();
  }

  private void passNext() {
    if (!waiting.isEmpty()) {
      timeline.after(
          waiting.getFirst().bytes().length * SECOND / bytesPerSecond,
          () -> {
            Optional.ofNullable(waiting.poll()).ifPresent(onward);
            passNext();
          });
    }
  }
}
