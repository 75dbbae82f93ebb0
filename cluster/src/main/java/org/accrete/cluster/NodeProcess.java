package org.accrete.cluster;

import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.api.Reply;
import org.accrete.cluster.consensus.RaftConsensus;
import org.accrete.cluster.consensus.SoloConsensus;
import org.accrete.cluster.http.HttpServer;
import org.accrete.cluster.process.Build;
import org.accrete.cluster.process.DataFolder;
import org.accrete.cluster.process.Halt;
import org.accrete.cluster.process.Logs;
import org.accrete.cluster.routes.Api;
import org.accrete.cluster.routes.Site;
import org.accrete.cluster.security.AllowedFolders;
import org.accrete.cluster.security.Tokens;
import org.accrete.cluster.transport.Transport;
import org.accrete.control.Node;
import org.accrete.control.api.Caller;
import org.accrete.control.port.Consensus;

/** One running node: its parts put together, and taken apart again in the opposite order. */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = Logger.getLogger(NodeProcess.class.getName());

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final CompletableFuture<Api> api = new CompletableFuture<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final NodeSettings settings;

  private NodeProcess(NodeSettings settings) {
    this.settings = settings;
  }

  /** Returns once the node listens. It joins its cluster in the background. */
  public static NodeProcess start(NodeSettings settings) throws StartFailure {
    Logs.configure(Level.INFO);
    Halt.whenAnyThreadRunsOutOfMemory();
    ListeningPort port = ListeningPort.of(settings);
    NodeProcess process = new NodeProcess(settings);
    try {
      process.serve(port);
      return process;
    } catch (IOException e) {
      throw process.failure(e);
    }
  }

  /** A cluster of one, in this process, that opens no socket and need not outlive it. */
  public static NodeProcess embedded(Path data, int threads, long memoryBytes) throws StartFailure {
    Logs.configure(Level.WARNING);
    NodeProcess process = new NodeProcess(NodeSettings.alone(data, threads, memoryBytes));
    try {
      process.runAlone();
      return process;
    } catch (IOException e) {
      throw process.failure(e);
    }
  }

  /** Answers a request of the HTTP API as the operator, without a socket. */
  public Reply answer(String method, String target, byte[] body) {
    return api.join().answer(Caller.OPERATOR, method, target, body);
  }

  /** Returns when the node has been closed. */
  public void await() throws InterruptedException {
    closed.await();
  }

  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warning("while stopping: " + e);
      }
    }
    closed.countDown();
  }

  private void serve(ListeningPort port) throws IOException, StartFailure {
    AllowedFolders allowed = allowedFolders();
    DataFolder folder = own(new DataFolder(settings.data()));
    NodeId self = new NodeId(settings.advertise());
    Transport transport =
        new Transport(
            self, port.tokens().sign("peer"), Build.current(), port.tls(), settings.slack());
    Optional<RaftConsensus> consensus =
        settings.coordinatorIds().contains(self)
            ? Optional.of(
                own(
                    new RaftConsensus(
                        folder.consensus(),
                        self,
                        settings.coordinatorIds(),
                        transport,
                        settings.slack())))
            : Optional.empty();
    folder.claimFor(settings.coordinators());
    Network network = Switchboard.gated(transport, consensus);
    Core core = own(Core.assemble(settings, folder, network, consensus.map(Consensus.class::cast)));
    Supplier<Optional<String>> obstacle =
        () -> transport.obstacle().or(() -> consensus.flatMap(RaftConsensus::obstacle));
    publish(core, port.tokens(), port.url(self), allowed, obstacle);
    HttpServer http = own(new HttpServer(api.join(), Runtime.getRuntime().maxMemory() / 8));
    Switchboard switchboard = new Switchboard(core.node(), core.reader().calls(), consensus);
    core.node().onDeparture(transport::hangUp);
    own(transport).listen(port.address(), switchboard, switchboard, http::accept);
    consensus.ifPresent(coordinator -> coordinator.start(core.node().stateMachine()));
    core.threads().release();
    LOG.info(
        "%s %s of host %s answers at %s, with %d threads and its data in %s"
            .formatted(
                consensus.isPresent() ? "coordinator" : "worker",
                self,
                settings.hostId(),
                port.url(self),
                settings.threads(),
                folder.root()));
    if (settings.encryption() == NodeSettings.Encryption.INSECURE_PLAINTEXT) {
      LOG.warning("TLS is off: anyone on the network can read the data and take the tokens");
    }
  }

  private void runAlone() throws IOException {
    DataFolder folder = own(new DataFolder(settings.data()));
    SoloConsensus consensus = own(new SoloConsensus());
    CompletableFuture<Node> node = new CompletableFuture<>();
    Network network = (self, traffic, frame) -> node.join().receive(self, traffic, frame);
    Core core = own(Core.assemble(settings, folder, network, Optional.of(consensus)));
    node.complete(core.node());
    consensus.start(core.node().stateMachine());
    core.threads().release();
    publish(core, Tokens.random(), "", new AllowedFolders(List.of()), Optional::empty);
  }

  private void publish(
      Core core,
      Tokens tokens,
      String url,
      AllowedFolders allowed,
      Supplier<Optional<String>> obstacle) {
    Site site =
        new Site(
            new NodeId(settings.advertise()),
            url,
            settings.threads(),
            core.memory(),
            settings.expectedNodes(),
            allowed,
            obstacle);
    api.complete(new Api(core.node().service(), core.reader(), tokens, site));
  }

  private AllowedFolders allowedFolders() throws StartFailure {
    try {
      return AllowedFolders.of(settings.allowedFolders());
    } catch (IOException e) {
      throw new StartFailure("--allow names a folder that cannot be found: " + e.getMessage());
    }
  }

  private synchronized <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  private StartFailure failure(IOException cause) {
    close();
    return new StartFailure(
        cause instanceof BindException
            ? "cannot listen on %s (%s); stop what uses the port, or choose another with --listen"
                .formatted(settings.listen(), cause.getMessage())
            : "cannot use the folder %s (%s); choose another with --data"
                .formatted(settings.data(), cause.getMessage()));
  }
}
