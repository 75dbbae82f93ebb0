package org.accrete.runtime.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Reservation;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.exchange.Batch;
import org.accrete.runtime.exchange.Channel;
import org.accrete.runtime.exchange.FrameCodec;
import org.accrete.runtime.exchange.Inbox;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.progress.WaveMessage;
import org.accrete.runtime.progress.WaveMessage.Wave;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.state.ScratchBuffers;
import org.jspecify.annotations.Nullable;

/** Reads the frames between nodes, which is all that a transcript sees inside a running stage. */
final class WireObserver implements EngineCluster.Observer {
  /** The rows that have gone from node to node, described. */
  final List<String> rows = new ArrayList<>();

  private final Names names;
  private final ScratchBuffers scratch =
      new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), FakeNode.LIMITS.vectorRows());
  private List<Channel> channels = List.of();
  private @Nullable Wave lastWave;

  WireObserver(Names names) {
    this.names = names;
  }

  void watch(StagePlan plan) {
    channels = new FragmentedPlan(plan).channels();
    lastWave = null;
  }

  Optional<Wave> lastWave() {
    return Optional.ofNullable(lastWave);
  }

  @Override
  public List<String> sent(NodeId from, NodeId to, Traffic traffic, byte[] frame) {
    if (traffic == Traffic.FACTS) {
      return readRows(from, to, frame);
    } else if (traffic == Traffic.CHECKPOINTS) {
      int partition = Codec.decode(CheckpointMessage.class, frame).stream().subject();
      return List.of("checkpoints", "checkpoints " + Names.partition(partition));
    } else if (Codec.decode(WaveMessage.class, frame) instanceof Wave wave) {
      lastWave = wave;
      return List.of("waves " + to);
    }
    return List.of();
  }

  /** A frame is labelled with each of its rows, and with the first value of each. */
  private List<String> readRows(NodeId from, NodeId to, byte[] frame) {
    Inbox inbox =
        new Inbox(channels, Reservation.root(() -> Long.MAX_VALUE), new NativeMemory(), () -> {});
    FrameCodec.deliver(frame, _ -> inbox, _ -> inbox);
    List<String> labels = new ArrayList<>();
    for (int channel = 0; channel < channels.size(); channel++) {
      List<Type> types = channels.get(channel).types();
      for (Batch batch; (batch = inbox.poll(channel)) != null; ) {
        long[][] columns = scratch.unpack(batch.columns(), types, batch.rows());
        for (int at = 0; at < batch.rows(); at++) {
          String row = names.print(columns, types.size(), at);
          labels.add(row);
          labels.add(names.print(columns[0][at]));
          rows.add(
              "in %s, %s sent %s to %s"
                  .formatted(Names.generation(batch.generation()), from, row, to));
        }
      }
    }
    return labels;
  }
}
