package org.accrete.control.pass;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.HeldBlocks;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.PassOrder;

/** Says where a pass's inputs are. It reads only what every node is told. */
final class InputHolders {
  private InputHolders() {}

  /** Each input with its live holders. Their order is the same for as long as the pass runs. */
  static List<PassOrder.Input> of(PassEntry pass, Catalogue state) {
    ClusterView view = state.view();
    List<PassOrder.Input> inputs = new ArrayList<>();
    for (long table : pass.inputs()) {
      boolean isSegment = table != pass.inputs().getFirst();
      boolean staged = !isSegment && hasStagedBlocks(pass, state);
      Map<Integer, List<NodeId>> ofBlocks = staged ? ofBlocks(table, state) : Map.of();
      for (Part part : state.parts(table)) {
        List<NodeId> holders =
            staged
                ? ofBlocks.getOrDefault(part.ordinal(), List.of())
                : keepers(view.placement().get(view.partitionOf(part)), isSegment);
        inputs.add(
            new PassOrder.Input(part, holders.stream().filter(view::isLive).toList(), isSegment));
      }
    }
    return inputs;
  }

  private static List<NodeId> keepers(ReplicaSet replicas, boolean isSegment) {
    return isSegment ? replicas.allHolders() : replicas.holders();
  }

  static boolean hasStagedBlocks(PassEntry pass, Catalogue state) {
    return !pass.isOfStage() && state.get(LoadEntry.class, pass.load()).isStaged();
  }

  /** By ordinal, the nodes that have each staged block, live or not. A newer holder goes first. */
  private static Map<Integer, List<NodeId>> ofBlocks(long table, Catalogue state) {
    Map<Integer, List<NodeId>> holders = new HashMap<>();
    List<HeldBlocks> all = state.all(HeldBlocks.class, table);
    all.forEach(held -> add(held.remade(), held.node(), holders));
    all.forEach(held -> add(held.blocks(), held.node(), holders));
    return holders;
  }

  private static void add(List<Integer> blocks, NodeId node, Map<Integer, List<NodeId>> holders) {
    blocks.forEach(block -> holders.computeIfAbsent(block, _ -> new ArrayList<>(1)).add(node));
  }
}
