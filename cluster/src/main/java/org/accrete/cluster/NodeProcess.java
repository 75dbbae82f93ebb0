package org.accrete.cluster;

import java.nio.file.Path;
import org.accrete.cluster.api.Reply;

/** One running node. */
public final class NodeProcess implements AutoCloseable {
  private NodeProcess() {}

  /** Returns once the node listens. It joins its cluster in the background. */
  public static NodeProcess start(NodeSettings settings) throws StartFailure {
    throw new StartFailure("not assembled yet");
  }

  /** A cluster of one, in this process, that opens no socket and need not outlive it. */
  public static NodeProcess embedded(Path data, int threads, long memoryBytes) throws StartFailure {
    throw new StartFailure("not assembled yet");
  }

  /** Answers a request of the HTTP API as the operator, without a socket. */
  public Reply answer(String method, String target, byte[] body) {
    throw new IllegalStateException();
  }

  /** Returns when the node has been closed. */
  public void await() throws InterruptedException {}

  @Override
  public void close() {}
}
