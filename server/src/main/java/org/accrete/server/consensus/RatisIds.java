package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.accrete.core.env.NodeId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Our names in Ratis's terms. */
final class RatisIds {
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("accrete".getBytes(UTF_8)));

  private RatisIds() {}

  static RaftPeerId id(NodeId node) {
    return RaftPeerId.valueOf(node.address());
  }

  static NodeId node(ByteString id) {
    return new NodeId(id.toStringUtf8());
  }

  static List<RaftPeer> peers(List<NodeId> nodes) {
    return nodes.stream()
        .map(node -> RaftPeer.newBuilder().setId(id(node)).setAddress(node.address()).build())
        .toList();
  }

  static List<NodeId> nodes(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> node(peer.getId().toByteString())).sorted().toList();
  }
}
