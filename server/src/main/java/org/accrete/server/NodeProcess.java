package org.accrete.server;

import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.accrete.client.api.HttpReply;
import org.accrete.control.Node;
import org.accrete.control.api.Caller;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.RaftConsensus;
import org.accrete.server.consensus.SoloConsensus;
import org.accrete.server.http.HttpServer;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.identity.ClusterCreation;
import org.accrete.server.identity.MoveFence;
import org.accrete.server.identity.MoveMarker;
import org.accrete.server.process.BuildId;
import org.accrete.server.process.CoordinatorRecord;
import org.accrete.server.process.DataFolder;
import org.accrete.server.process.FatalExit;
import org.accrete.server.process.Logs;
import org.accrete.server.routes.HttpApi;
import org.accrete.server.routes.LocalNode;
import org.accrete.server.security.AllowedFolders;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.TokenSigner;
import org.accrete.server.transport.TcpTransport;

/** One running node: its parts put together, and taken apart again in the opposite order. */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = Logger.getLogger(NodeProcess.class.getName());

  private final Deque<AutoCloseable> components = new ArrayDeque<>();
  private final CompletableFuture<HttpApi> api = new CompletableFuture<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ServerSettings settings;

  private NodeProcess(ServerSettings settings) {
    this.settings = settings;
  }

  /** Returns once the node listens. It joins its cluster in the background. */
  public static NodeProcess start(ServerSettings settings) throws StartFailure {
    Logs.configure(Level.INFO);
    FatalExit.whenAnyThreadRunsOutOfMemory();
    ListenerConfig port = ListenerConfig.of(settings);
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
    NodeProcess process = new NodeProcess(ServerSettings.alone(data, threads, memoryBytes));
    try {
      process.runAlone();
      return process;
    } catch (IOException e) {
      throw process.failure(e);
    }
  }

  /** Answers a request of the HTTP API as the operator, without a socket. */
  public HttpReply answer(String method, String target, byte[] body) {
    return api.join().answer(Caller.OPERATOR, method, target, body);
  }

  /** Returns when the node has been closed. */
  public void await() throws InterruptedException {
    closed.await();
  }

  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      try {
        components.pop().close();
      } catch (Exception e) {
        LOG.warning("while stopping: " + e);
      }
    }
    closed.countDown();
  }

  private void serve(ListenerConfig port) throws IOException, StartFailure {
    AllowedFolders allowed = allowedFolders();
    AddressBook addresses = settings.addresses();
    Credentials credentials = new Credentials(settings.credentials());
    MoveFence fence = own(new MoveFence(credentials, addresses, FatalExit::afterMove));
    fence.start();
    DataFolder folder = own(ClusterCreation.open(settings.data(), port.lineage()));
    MoveMarker.enter(folder, credentials, addresses, settings.advertise());
    NodeId self = settings.self();
    ClusterCreation.requireNamed(folder, self);
    CoordinatorRecord identity =
        own(new CoordinatorRecord(folder, settings.credentials(), self, fence::check));
    TcpTransport transport =
        new TcpTransport(
            self,
            addresses::addressOf,
            port.tokens().sign("peer" + addresses.key()),
            BuildId.current(),
            port.tls(),
            settings.timeoutMultiplier());
    RaftConsensus consensus =
        own(
            new RaftConsensus(
                folder.consensus(),
                self,
                settings.hostId(),
                settings.coordinatorIds(),
                identity,
                transport,
                settings.tuning().timings()));
    NodeRuntime nodeRuntime =
        own(
            NodeRuntime.assemble(
                settings, folder, transport, transport::bytesSent, identity, consensus));
    Supplier<Optional<String>> obstacle =
        () -> transport.obstacle().or(nodeRuntime.node()::obstacle).or(consensus::obstacle);

    boolean insecure = settings.encryption() == ServerSettings.Encryption.INSECURE_PLAINTEXT;
    publish(
        nodeRuntime,
        port.tokens(),
        port.url(settings.advertise()),
        port.consoleUrl(settings.advertise(), insecure),
        allowed,
        obstacle,
        identity::followed);
    HttpServer http = own(new HttpServer(api.join(), insecure));
    FrameDispatcher dispatcher =
        new FrameDispatcher(
            nodeRuntime.node(), nodeRuntime.threads(), nodeRuntime.reader().rpc(), consensus);
    nodeRuntime.node().onDeparture(transport::disconnect);
    own(transport)
        .listen(port.address(), dispatcher, dispatcher, nodeRuntime.node().heap(), http::accept);
    consensus.start(nodeRuntime.node().stateMachine());
    nodeRuntime.threads().startAgents();
    LOG.info(
        "node %s of host %s answers at %s, with %d threads and its data in %s"
            .formatted(
                self,
                settings.hostId(),
                port.url(settings.advertise()),
                settings.threads(),
                folder.root()));
    if (insecure) {
      LOG.warning("TLS is off: anyone on the network can read the data and take the tokens");
    }
  }

  private void runAlone() throws IOException {
    DataFolder folder = own(new DataFolder(settings.data(), ClusterLineage.UNKNOWN));
    SoloConsensus consensus = own(new SoloConsensus(settings.self()));
    CompletableFuture<Node> node = new CompletableFuture<>();
    Network network = (self, traffic, frame) -> node.join().receive(self, traffic, frame);
    NodeRuntime nodeRuntime =
        own(
            NodeRuntime.assemble(
                settings, folder, network, () -> 0, FolderIdentity.inMemory(), consensus));
    node.complete(nodeRuntime.node());
    consensus.start(nodeRuntime.node().stateMachine());
    nodeRuntime.threads().startAgents();
    publish(
        nodeRuntime,
        TokenSigner.random(),
        "",
        "",
        AllowedFolders.NONE,
        Optional::empty,
        Optional::empty);
  }

  private void publish(
      NodeRuntime nodeRuntime,
      TokenSigner tokens,
      String url,
      String consoleUrl,
      AllowedFolders allowed,
      Supplier<Optional<String>> obstacle,
      Supplier<Optional<HistoryPosition>> followed) {
    LocalNode localNode =
        new LocalNode(
            settings.self(),
            settings.addresses(),
            url,
            settings.threads(),
            nodeRuntime.memory(),
            nodeRuntime.node().heap(),
            settings.expectedNodes(),
            allowed,
            obstacle,
            nodeRuntime.threads()::longestStep,
            nodeRuntime.node()::takeRollCall,
            nodeRuntime.node()::isSick,
            nodeRuntime.node().time()::read);
    api.complete(
        new HttpApi(
            nodeRuntime.node().service(),
            nodeRuntime.reader(),
            tokens,
            localNode,
            consoleUrl,
            followed));
  }

  private AllowedFolders allowedFolders() throws StartFailure {
    try {
      return AllowedFolders.of(settings.allowedFolders(), settings.backupFolder());
    } catch (IOException e) {
      throw new StartFailure(
          "--allow or --backups names a folder that cannot be found: " + e.getMessage());
    }
  }

  private synchronized <T extends AutoCloseable> T own(T part) {
    components.push(part);
    return part;
  }

  private StartFailure failure(IOException cause) {
    close();
    return new StartFailure(
        cause instanceof BindException
            ? "cannot listen on %s (%s); stop what uses the port, or choose another with --listen"
                .formatted(settings.listen(), cause.getMessage())
            : "cannot use the folder %s (%s). Nothing in it was deleted; choose another with --data"
                .formatted(settings.data(), cause.getMessage()));
  }
}
