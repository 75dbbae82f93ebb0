package org.accrete.server.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Connections that have not yet shown a token or the cluster's secret. When there are too many, the
 * oldest is closed: a real client shows its token at once, so idle ones cannot keep it out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
public final class AnonymousConnections {
  private final int capacity;
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  public AnonymousConnections(int capacity) {
    this.capacity = capacity;
  }

  public synchronized void add(Channel channel) {
    channels.add(channel);
    if (channels.size() > capacity) {
      channels.removeFirst().close();
    }
  }

  /** The connection has identified itself, or has closed. */
  public synchronized void remove(Channel channel) {
    channels.remove(channel);
  }
}
