package org.accrete.control.tree;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.accrete.control.api.Attendance;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;

/**
 * Finds out which nodes are there, for an operator whom no leader answers. It decides nothing. The
 * coordinators are asked first, and the workers only if too few answer, since that dials them all.
 */
public final class RollCall {
  private static final long WORKERS_AFTER_NANOS = 150_000_000;
  private static final long DURATION_NANOS = 550_000_000;
  private static final long STARTING_NANOS = 20_000_000_000L;

  private final CoordinatorDirectory directory;
  private final Supplier<Catalogue> state;
  private final ControlSender sender;
  private final PauseFreeClock clock;
  private final List<CompletableFuture<Attendance>> callers = new ArrayList<>();
  private final Set<NodeId> asked = new TreeSet<>();
  private final Map<NodeId, ControlMessage.Here> answers = new HashMap<>();
  private long startNanos;

  /** Makes one for the control agent, whose thread alone may use it. */
  public RollCall(
      CoordinatorDirectory directory,
      Supplier<Catalogue> state,
      HeartbeatSettings timings,
      Scheduler scheduler,
      ControlSender sender) {
    this.directory = directory;
    this.state = state;
    this.sender = sender;
    this.clock = new PauseFreeClock(scheduler, timings);
  }

  /** Completes the future within a second. Callers share a roll call that is under way. */
  public void take(CompletableFuture<Attendance> outcome) {
    if (callers.isEmpty()) {
      startNanos = clock.nanos();
      asked.clear();
      answers.clear();
      directory.contacts().forEach(this::ask);
    }
    callers.add(outcome);
  }

  public void answered(NodeId from, ControlMessage.Here answer) {
    answers.put(from, answer);
  }

  /** Must be called at least once a heartbeat. */
  public void step() {
    long elapsedNanos = clock.nanos() - startNanos;
    if (callers.isEmpty()) {
      return;
    }
    Attendance attendance = attendance();
    if (attendance.hasLeader() || elapsedNanos >= DURATION_NANOS) {
      callers.forEach(caller -> caller.complete(attendance));
      callers.clear();
    } else if (elapsedNanos >= WORKERS_AFTER_NANOS && attendance.lacksQuorum()) {
      state.get().members().stream().map(Member::id).forEach(this::ask);
    }
  }

  private void ask(NodeId node) {
    if (asked.add(node)) {
      sender.send(node, new ControlMessage.WhoIsThere());
    }
  }

  private Attendance attendance() {
    List<NodeId> coordinators = asked.stream().filter(directory::isCoordinator).toList();
    List<NodeId> missing = asked.stream().filter(node -> !answers.containsKey(node)).toList();
    int voting = (int) answers.values().stream().filter(ControlMessage.Here::votes).count();
    return new Attendance(
        2 * voting > coordinators.size()
            && answers.values().stream().anyMatch(ControlMessage.Here::leads),
        coordinators.size(),
        voting,
        missing.stream().filter(coordinators::contains).toList(),
        missing.stream().filter(node -> !coordinators.contains(node)).toList(),
        state.get().epoch().number() == 0 && clock.nanos() < STARTING_NANOS);
  }
}
