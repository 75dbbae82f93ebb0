package org.accrete.control.data;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlSender;
import org.accrete.control.planning.PlanningPool;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.Members;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.FusedQueries;
import org.accrete.runtime.port.PlannedMoves;

/** A working state for code that only edits it, so that the log need never answer. */
public final class UncommittedState {
  private UncommittedState() {}

  public static WorkingState of(ManualClock clock) {
    return new WorkingState(context(clock), 1, _ -> {});
  }

  private static LeaderContext context(ManualClock clock) {
    Consensus silent =
        new Consensus() {
          @Override
          public OptionalLong leadingTerm() {
            return OptionalLong.of(1);
          }

          @Override
          public CompletableFuture<Void> propose(byte[] entry) {
            return new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<Void> confirm() {
            return new CompletableFuture<>();
          }

          @Override
          public Voters voters() {
            return Voters.NONE;
          }

          @Override
          public boolean replace(NodeId lost, NodeId successor) {
            return false;
          }

          @Override
          public void standBy() {}
        };
    return new LeaderContext(
        Members.of(1, 1, 1).getFirst().identity(),
        "",
        4,
        HeartbeatSettings.DEFAULT,
        PlannerThresholds.DEFAULT,
        Long.MAX_VALUE,
        clock,
        () -> Instant.EPOCH,
        new ControlSender((_, _, _) -> {}),
        silent,
        new CommittedState(clock::nanos),
        FolderIdentity.inMemory(),
        Runnable::run,
        new PlanningPool(clock, Runnable::run),
        _ -> Optional.empty(),
        PlannedMoves.NONE,
        FusedQueries.NONE,
        _ -> new CompletableFuture<>(),
        _ -> {});
  }
}
