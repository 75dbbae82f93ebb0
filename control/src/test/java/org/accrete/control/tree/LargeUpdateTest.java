package org.accrete.control.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.ControlSender;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.ClusterHistory;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.Members;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

/** A parent and a child in the tree, and a shared state that is longer than a frame. */
class LargeUpdateTest {
  private static final List<Member> MEMBERS = Members.of(2, 1, 1);

  private final ManualClock clock = new ManualClock();
  private final Deque<Runnable> deliveries = new ArrayDeque<>();
  private final Map<NodeId, TreeNode> nodes = new LinkedHashMap<>();
  private final Random random = new Random(1);

  @Test
  void itArrivesWholeThoughAFifthOfAllFramesAreLost() {
    MEMBERS.forEach(member -> nodes.put(member.id(), node(member.identity())));
    List<CatalogueEntry> entries = new ArrayList<>(MEMBERS);
    entries.add(new ClusterHistory(7, "", List.of(new ClusterHistory.Term(7, 1))));
    entries.add(new Epoch(1, Members.id(0), 1, true));
    RelationSchema schema = RelationSchema.ofNumbers("r".repeat(1 << 20), "x");
    LoadRequest load = new LoadRequest("", "sky", List.of(schema), false);
    for (int id = 0; id < 70; id++) {
      entries.add(
          new LoadEntry(
              id,
              Caller.OPERATOR,
              load,
              LoadEntry.Phase.OPEN,
              List.of(),
              ResourceUsage.NONE,
              false,
              false,
              0,
              List.of()));
    }
    at(Members.id(0))
        .update(
            new ControlMessage.Update(
                7, ControlMessage.Update.ANY, 1, new CatalogueEdits(entries, List.of())));
    SharedStateCopy child = at(Members.id(1)).sharedState();
    for (int beat = 0; beat < 100 && child.version() == 0; beat++) {
      clock.advance(100);
      nodes.values().forEach(TreeNode::step);
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
    assertEquals(70, child.state().count(LoadEntry.class));
  }

  private TreeNode at(NodeId id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  private TreeNode node(NodeIdentity self) {
    ControlSender sender =
        new ControlSender((to, _, frame) -> {
          assertTrue(frame.length <= Network.MAX_FRAME_BYTES, "a frame of " + frame.length);
          if (random.nextInt(5) > 0) {
            deliveries.add(
                () -> deliver(self.id(), at(to), Codec.decode(ControlMessage.class, frame)));
          }
        });
    HeartbeatSettings timings = HeartbeatSettings.DEFAULT;
    return new TreeNode(
        self,
        new CoordinatorDirectory(Members.ids(0), List.of()),
        FolderIdentity.inMemory(),
        timings,
        clock,
        sender,
        new PeerMonitor(self, timings, clock, sender),
        _ -> {});
  }

  private static void deliver(NodeId from, TreeNode to, ControlMessage message) {
    switch (message) {
      case ControlMessage.Ping ping -> to.ping(from, ping);
      case ControlMessage.Pong pong -> to.pong(from, pong);
      case ControlMessage.Update update -> to.update(update);
      case ControlMessage.UpdatePiece piece -> to.assemble(from, piece).ifPresent(to::update);
      case ControlMessage.PieceRequest request -> to.pieceRequested(from, request);
      default -> {}
    }
  }
}
