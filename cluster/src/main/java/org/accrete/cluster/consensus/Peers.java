package org.accrete.cluster.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.stream.Stream;
import org.accrete.base.world.NodeId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Our names in Ratis's terms. */
final class Peers {
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("accrete".getBytes(UTF_8)));

  private Peers() {}

  static RaftPeerId id(NodeId node) {
    return RaftPeerId.valueOf(node.address());
  }

  static NodeId node(ByteString id) {
    return new NodeId(id.toStringUtf8());
  }

  static RaftGroup group(Fellows fellows) {
    return RaftGroup.valueOf(
        GROUP,
        Stream.concat(Stream.of(fellows.self()), fellows.others().stream())
            .sorted()
            .map(node -> RaftPeer.newBuilder().setId(id(node)).setAddress(node.address()).build())
            .toList());
  }
}
