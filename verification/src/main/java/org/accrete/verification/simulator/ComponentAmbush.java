package org.accrete.verification.simulator;

import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.LogEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.wire.StoredCodec;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/**
 * Aims a further fault at each stage that floods a graph or unites its links. Those are few among a
 * seed's stages, so faults that wait for any seal mostly miss them.
 */
final class ComponentAmbush {
  private static final int MOST_FAULTS = 12;
  private static final int MOST_FRAMES = 200;

  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private int entriesSeen;
  private long lastStage = Long.MIN_VALUE;
  private long framesToGo;
  private int faults;

  ComponentAmbush(SimulatedCluster cluster, SeededRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Whether a fault is due: some frames into such a stage, or at a seal if that comes first. */
  boolean strikesAt(Frame frame, boolean beginsSeal) {
    if (faults == MOST_FAULTS || frame.traffic() != Traffic.WAVES) {
      return false;
    }
    if (framesToGo > 0 && (--framesToGo == 0 || beginsSeal)) {
      framesToGo = 0;
      faults++;
      return true;
    }
    while (entriesSeen < cluster.log.entries().size()) {
      byte[] entry = cluster.log.entries().get(entriesSeen++);
      for (CatalogueEntry put : StoredCodec.decode(LogEntry.class, entry).edits().puts()) {
        if (put instanceof RunningStage stage) {
          aimAt(stage);
        }
      }
    }
    return false;
  }

  private void aimAt(RunningStage stage) {
    String title = stage.plan().title();
    if (stage.id() > lastStage && (title.contains(".parents") || title.contains(".contacts"))) {
      lastStage = stage.id();
      framesToGo = random.between(1, MOST_FRAMES);
    }
  }
}
