package org.accrete.server.routes;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.accrete.client.BoundToken;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.SignInLink;
import org.accrete.compiler.program.ProgramError;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.server.http.RequestCipher;
import org.accrete.server.http.RequestHandler;
import org.accrete.server.http.RequestHeap;
import org.accrete.server.security.TokenSigner;

/** The whole API: who may ask, which route answers, and what a failure looks like. */
public final class HttpApi implements RequestHandler {
  private static final Logger LOG = Logger.getLogger(HttpApi.class.getName());

  /**
   * For a program and its facts. Only loads and backups may be larger: JSON swells as it is parsed.
   */
  private static final int MOST_QUERY_BYTES = 12 << 20;

  /** A restore names all of a data set's relations and columns. */
  private static final int MOST_SCHEMA_BYTES = 32 << 20;

  private static final int MOST_OTHER_BYTES = 2 << 20;

  private static final int HEAP_PER_JSON_BYTE = 16;

  /** About what it takes to list a thousand queries. */
  private static final int LISTING_BYTES = 1 << 20;

  private static final Pattern BLOCK =
      Pattern.compile("/api/v1/loads/[^/?]+/relations/[^/?]+/blocks/.*");

  /** These list a data set's parts or files, so only the heap bounds them. */
  private static final Pattern BACKUP_STEP =
      Pattern.compile("/api/v1/backups/(tasks|commit)(\\?.*)?");

  private static final Pattern BEGIN_LOAD = Pattern.compile("/api/v1/loads(\\?.*)?");

  private static final Pattern PROGRAM = Pattern.compile("/api/v1/(queries|explain|check)(\\?.*)?");
  private static final Pattern STATUS_OR_CANCEL =
      Pattern.compile("/api/v1/queries/[^/?]+(/cancel)?(\\?.*)?");

  private static final Duration HEAP_TIMEOUT = Duration.ofSeconds(20);

  private final RequestHeap heap;
  private final RouteTable routeTable = new RouteTable();
  private final Authenticator authenticator;
  private final Admission admission;
  private final LocalNode localNode;
  private final String consoleUrl;

  public HttpApi(
      ClusterService service,
      PartRowReader reader,
      TokenSigner tokens,
      LocalNode localNode,
      String consoleUrl,
      Supplier<Optional<HistoryPosition>> followed) {
    authenticator = new Authenticator(tokens, service, InstantSource.system(), System::nanoTime);
    admission = new Admission(service, followed);
    ProgramCompiler compiler = new ProgramCompiler(localNode);
    this.localNode = localNode;
    this.consoleUrl = consoleUrl;
    heap = new RequestHeap(localNode.heap(), HEAP_TIMEOUT);
    ClusterRoutes cluster = new ClusterRoutes(service, localNode);
    ResultCache results = new ResultCache(service, compiler);
    cluster.addTo(routeTable);
    new PolicyRoutes(service, tokens).addTo(routeTable);
    new ProfileRoutes(service).addTo(routeTable);
    new RecipeRoutes(service).addTo(routeTable);
    new VersionRoutes(service).addTo(routeTable);
    ProgramRoutes.addTo(routeTable, compiler, new ProgramLinker(service, compiler.programs()));
    new LoadStatusRoutes(service).addTo(routeTable);
    new LoadRoutes(service, cluster, compiler, localNode).addTo(routeTable);
    new BackupRoutes(service, reader, localNode).addTo(routeTable);
    QueryRoutes queries = new QueryRoutes(service, cluster, compiler, results);
    queries.addTo(routeTable);
    new RefreshRoutes(service, queries).addTo(routeTable);
    ResultPageRoutes pages = new ResultPageRoutes(service, results, reader);
    pages.addTo(routeTable);
    new WhyRoute(service, compiler, results, pages, localNode.heap()).addTo(routeTable);
    routeTable.add("GET", "/api/v1/console", _ -> ConsoleFile.PAGE);
    new MetricsRoute(service, localNode, MetricsRoute.PATIENCE).addTo(routeTable);
  }

  @Override
  public Screening screen(Head head) {
    try {
      if (head.target().contains("#")) {
        // Routes would ignore what follows it, and the patterns that set a request's checks not.
        throw Refusal.badRequest("an address cannot contain #; write %23");
      } else if (head.method().equals("OPTIONS")) {
        // A console whose own node is gone asks another, and its browser first asks whether it may.
        return new Answered(HttpReply.json(RouteTable.DONE));
      } else if (isPost(head, "/api/v1/invitations/redeem")) {
        return new Answered(HttpReply.json(authenticator.redeem(head.token())));
      } else if (!head.target().startsWith("/api/") && !head.target().startsWith("/metrics")) {
        return new Answered(
            PublicPages.answer(
                head,
                new BoundToken.Health(
                    localNode.addresses().addressOf(localNode.self()), authenticator.nonce())));
      }
      Caller caller = authenticator.verify(head).caller();
      if (isPost(head, "/api/v1/invitations")) {
        return new Answered(HttpReply.json(invite(head)));
      }
      return new Authenticated(caller, mostBodyBytes(head.target()));
    } catch (Refusal refusal) {
      return new Answered(refused(refusal));
    }
  }

  private SignInLink invite(Head head) {
    return new SignInLink(
        consoleUrl + "#invitation=" + authenticator.invite(head),
        head.takesWholeToken()
            ? null
            : NetUtil.toSocketAddressString(
                NetUtil.toAddressString(head.local().getAddress()), head.local().getPort()));
  }

  @Override
  public Optional<RequestCipher> cipher(Head head) {
    return authenticator.cipher(head);
  }

  @Override
  public Optional<String> prove(Head head, String challenge) {
    return authenticator.prove(head, challenge);
  }

  @Override
  public void answer(Caller caller, Head head, Exchange exchange)
      throws IOException, InterruptedException {
    try (RequestHeap.Room room = heap.open(caller.analyst())) {
      HttpReply reply = readAndAnswer(head, exchange, room);
      room.during(() -> {
        exchange.reply(reply);
        return reply;
      });
    }
  }

  private HttpReply readAndAnswer(Head head, Exchange exchange, RequestHeap.Room room)
      throws IOException, InterruptedException {
    try {
      room.await(heapBytes(head.target(), exchange));
      byte[] body = room.during(exchange::readBody);
      byte[] content = BLOCK.matcher(head.target()).matches() ? new byte[0] : body;
      Origin origin = admission.admit(authenticator.verify(head), head, content, exchange);
      HttpReply reply =
          answer(origin, head.method(), head.target(), body, room, () -> isConnected(exchange));
      admission.tellPosition(origin, head, exchange);
      // A client that reads slowly keeps its reply on the heap.
      room.resize(reply.body().length);
      return reply;
    } catch (Refusal refusal) {
      room.resize(0);
      return refused(refusal);
    }
  }

  private static boolean isConnected(Exchange exchange) {
    try {
      return exchange.isClientConnected();
    } catch (InterruptedException e) {
      throw Futures.stopping();
    }
  }

  /** Answers someone who is already known, in this process. */
  public HttpReply answer(Caller caller, String method, String target, byte[] body) {
    try (RequestHeap.Room room = heap.open(caller.analyst())) {
      return answer(Origin.of(caller, 0), method, target, body, room, () -> true);
    }
  }

  /** What a request needs before its body is read. A route that needs more has a small body. */
  private static long heapBytes(String target, Exchange exchange)
      throws IOException, InterruptedException {
    int length = exchange.bodyBytes();
    if (BLOCK.matcher(target).matches()) {
      return length + RowBlock.heapBytes(exchange.peek(RowBlock.HEADER_BYTES));
    } else if (isProgram(target) && length > 0) {
      return ProgramCompiler.heapBytes(length);
    }
    return (long) length * HEAP_PER_JSON_BYTE
        + (STATUS_OR_CANCEL.matcher(target).matches() ? 0 : LISTING_BYTES);
  }

  private HttpReply answer(
      Origin origin,
      String method,
      String target,
      byte[] body,
      RequestHeap.Room room,
      BooleanSupplier isAwaited) {
    try {
      return routeTable.answer(origin, method, target, body, room, isAwaited);
    } catch (Refusal refusal) {
      return refused(refusal);
    } catch (ProgramError error) {
      return HttpReply.of(ClusterResponses.problem(error));
    } catch (InputError | IllegalArgumentException error) {
      return HttpReply.of(ErrorResponse.Kind.INVALID, String.valueOf(error.getMessage()));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      // One request must not take the node down, and then each node at which it is repeated.
      LOG.log(Level.WARNING, "failed to answer " + method + " " + target, e);
      return HttpReply.of(
          ErrorResponse.Kind.FAILED,
          "node " + localNode.self() + " failed to answer; its log says why");
    }
  }

  private static int mostBodyBytes(String target) {
    if (BLOCK.matcher(target).matches() || BACKUP_STEP.matcher(target).matches()) {
      return Integer.MAX_VALUE;
    } else if (BEGIN_LOAD.matcher(target).matches()) {
      return MOST_SCHEMA_BYTES;
    }
    return isProgram(target) ? MOST_QUERY_BYTES : MOST_OTHER_BYTES;
  }

  private static boolean isProgram(String target) {
    return PROGRAM.matcher(target).matches();
  }

  private static boolean isPost(Head head, String target) {
    return head.method().equals("POST") && head.target().equals(target);
  }

  private HttpReply refused(Refusal refusal) {
    String message = refusal.getMessage();
    return switch (refusal.kind()) {
      case BAD_REQUEST -> HttpReply.of(ErrorResponse.Kind.INVALID, message);
      case NOT_FOUND -> HttpReply.of(ErrorResponse.Kind.NOT_FOUND, message);
      case UNAUTHENTICATED -> HttpReply.of(ErrorResponse.Kind.UNAUTHENTICATED, message);
      case FORBIDDEN -> HttpReply.of(ErrorResponse.Kind.FORBIDDEN, message);
      case FAILED -> HttpReply.of(ErrorResponse.Kind.FAILED, message);
      case UNAVAILABLE ->
          HttpReply.of(ErrorResponse.Kind.UNAVAILABLE, localNode.withObstacle(message));
      case CONFLICT -> HttpReply.of(ErrorResponse.Kind.CONFLICT, message);
      case GONE -> HttpReply.of(ErrorResponse.Kind.GONE, message);
      case PRECONDITION_FAILED -> HttpReply.of(ErrorResponse.Kind.PRECONDITION_FAILED, message);
      case PRECONDITION_REQUIRED -> HttpReply.of(ErrorResponse.Kind.PRECONDITION_REQUIRED, message);
      case STALLED -> HttpReply.of(ErrorResponse.Kind.STALLED, localNode.withObstacle(message));
    };
  }
}
