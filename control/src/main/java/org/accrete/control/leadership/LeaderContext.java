package org.accrete.control.leadership;

import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.message.ControlSender;
import org.accrete.control.planning.PlanningPool;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.CommittedState;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.Scheduler;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.FusedQueries;
import org.accrete.runtime.port.PlannedMoves;
import org.accrete.runtime.port.StageProgress;

/**
 * What a coordinator has at hand whenever it leads.
 *
 * @param build names the code that this node runs
 * @param partitions how many there are to be; 0 to choose
 * @param taskValues the most that one task of a pass should sort
 * @param controlThread runs a task in a later step of the control agent; safe for any thread
 * @param planningPool for compiling and planning, which must not hold up heartbeats
 * @param progress by stage, what this node's engine knows
 * @param answerFiles reads the bytes of a file that {@code fusedQueries} has published
 */
public record LeaderContext(
    NodeIdentity self,
    String build,
    int partitions,
    HeartbeatSettings timings,
    PlannerThresholds thresholds,
    long taskValues,
    Scheduler scheduler,
    InstantSource wallClock,
    ControlSender sender,
    Consensus consensus,
    CommittedState committedState,
    FolderIdentity folder,
    Executor controlThread,
    PlanningPool planningPool,
    LongFunction<Optional<StageProgress>> progress,
    PlannedMoves plannedMoves,
    FusedQueries fusedQueries,
    Function<Part, CompletableFuture<byte[]>> answerFiles,
    Consumer<String> log) {

  /** The same, but it also knows the progress of the stages that no engine runs. */
  public LeaderContext alsoKnowing(LongFunction<Optional<StageProgress>> others) {
    return new LeaderContext(
        self,
        build,
        partitions,
        timings,
        thresholds,
        taskValues,
        scheduler,
        wallClock,
        sender,
        consensus,
        committedState,
        folder,
        controlThread,
        planningPool,
        stage -> progress.apply(stage).or(() -> others.apply(stage)),
        plannedMoves,
        fusedQueries,
        answerFiles,
        log);
  }
}
