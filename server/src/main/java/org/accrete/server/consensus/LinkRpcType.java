package org.accrete.server.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link LinkRpc} into Ratis, which makes this class from its name. */
public final class LinkRpcType implements RpcType {
  private static final String KEY = "accrete.rpc";

  static Parameters parameters(LinkRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(KEY, rpc, LinkRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return LinkRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return parameters.getNonNull(KEY, LinkRpc.class);
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        parameters.getNonNull(KEY, LinkRpc.class).noteFollower(leader, follower);
        return ServerFactory.super.newLogAppender(server, leader, follower);
      }

      @Override
      public RpcType getRpcType() {
        return LinkRpcType.this;
      }
    };
  }
}
