package org.accrete.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.accrete.client.BoundToken;
import org.accrete.client.HttpChecksum;
import org.accrete.client.SeenPosition;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Caller;
import org.jspecify.annotations.Nullable;

/** One connection's requests, answered in turn. Anything malformed closes it, and nothing else. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in a closed channel.
final class HttpConnection {
  private static final int MAX_BODY_BYTES = 64 << 20;

  private static final String BEARER = "Bearer ";
  private static final long WRITE_TIMEOUT_SECONDS = 60;

  /** Netty copies what it writes into direct memory, of which a slow reader may hold this much. */
  private static final int WRITE_BYTES = 256 << 10;

  /**
   * Only the console's own files may run, and no script of it may turn a string into markup. The
   * browser itself sets style attributes as it edits coloured text.
   */
  private static final String CONSOLE_POLICY =
      "default-src 'self'; connect-src *; base-uri 'none'; form-action 'none';"
          + " img-src 'self' data:;"
          + " style-src-attr 'unsafe-inline'; require-trusted-types-for 'script'";

  private final Channel channel;
  private final BlockingRequestReader reader;
  private final RequestHandler handler;
  private final HttpServer.Limits limits;
  private final boolean takesWholeTokens;

  /** Whose share of connections this one counts towards, once it has shown a token. */
  private @Nullable String owner;

  /** For the reply to the request that is being answered. */
  private Optional<String> proof = Optional.empty();

  private Optional<SeenPosition> position = Optional.empty();

  /** Present if the request that is being answered is encrypted. */
  private Optional<RequestCipher> cipher = Optional.empty();

  HttpConnection(
      Channel channel,
      BlockingRequestReader reader,
      RequestHandler handler,
      HttpServer.Limits limits,
      boolean takesWholeTokens) {
    this.channel = channel;
    this.reader = reader;
    this.handler = handler;
    this.limits = limits;
    this.takesWholeTokens = takesWholeTokens;
  }

  void run() {
    try {
      boolean more = true;
      while (more) {
        more = exchange(reader.request());
      }
    } catch (IOException | InterruptedException _) {
      // The client has gone or the node is closing: there is nobody to tell.
    } finally {
      channel.close();
      limits.anonymous().remove(channel);
      if (owner != null) {
        limits.connections().add(owner, -1);
      }
    }
  }

  /** Answers one request, and says whether another may follow. */
  private boolean exchange(RequestHeaders request) throws IOException, InterruptedException {
    String authorization = request.authorization();
    String token = authorization.startsWith(BEARER) ? authorization.substring(BEARER.length()) : "";
    String checksum = HttpChecksum.ofRequest(request.method(), request.uri(), request.length());
    if (!request.checksum().isEmpty() && !request.checksum().equals(checksum)) {
      return false; // It was damaged on its way, and its client will send it again.
    }
    // Scripts append "/api/v1/..." to a node's address, which ends in a slash of its own.
    String target = request.uri().startsWith("//") ? request.uri().substring(1) : request.uri();
    RequestHandler.Head head = head(request, target, token);
    cipher = request.encryptedTarget().isEmpty() ? Optional.empty() : handler.cipher(head);
    if (cipher.isPresent()) {
      head = head(request, cipher.get().decryptTarget(request.encryptedTarget()), token);
    }
    proof =
        request.challenge().isEmpty() ? Optional.empty() : handler.prove(head, request.challenge());
    long length = request.length();
    if (length > MAX_BODY_BYTES || request.chunked()) {
      String limit = "a request needs a Content-Length of at most 64 MiB; send smaller blocks";
      write(HttpReply.of(ErrorResponse.Kind.INVALID, limit));
      return false;
    }
    if (request.expectsContinue()) {
      send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    switch (handler.screen(head)) {
      case RequestHandler.Answered(HttpReply reply) -> skipBodyAndWrite(reply);
      case RequestHandler.Authenticated(Caller caller, int maxBodyBytes) -> {
        if (!takeOwnership(caller.analyst())) {
          skipBodyAndWrite(busy("you have too many connections to this node"));
          return false;
        } else if (length > maxBodyBytes) {
          skipBodyAndWrite(
              HttpReply.of(
                  ErrorResponse.Kind.INVALID,
                  "this request may take %d MiB; load large relations into a data set"
                      .formatted(maxBodyBytes >> 20)));
        } else {
          handler.answer(caller, head, new PendingExchange((int) length, request.position()));
        }
      }
    }
    return request.keepAlive();
  }

  private RequestHandler.Head head(RequestHeaders request, String target, String token) {
    return new RequestHandler.Head(
        request.method(),
        target,
        token,
        request.ifMatch(),
        (InetSocketAddress) channel.localAddress(),
        takesWholeTokens);
  }

  private boolean takeOwnership(String analyst) {
    if (owner == null && limits.connections().tryTakeOne(analyst, HttpServer.MOST_WITH_TOKENS)) {
      owner = analyst;
      limits.anonymous().remove(channel);
    }
    return owner != null;
  }

  private final class PendingExchange implements RequestHandler.Exchange {
    private final int bodyBytes;
    private final String seen;
    private boolean unread = true;

    PendingExchange(int bodyBytes, String seen) {
      this.bodyBytes = bodyBytes;
      this.seen = seen;
    }

    @Override
    public Optional<SeenPosition> clientsPosition() {
      return SeenPosition.parse(seen);
    }

    @Override
    public void tellPosition(SeenPosition reached) {
      position = Optional.of(reached);
    }

    @Override
    public int bodyBytes() {
      return bodyBytes;
    }

    @Override
    public byte[] peek(int count) throws IOException, InterruptedException {
      if (cipher.isPresent()) {
        throw new IOException("a block of rows cannot be encrypted");
      }
      return reader.peek(Math.min(count, bodyBytes));
    }

    @Override
    public byte[] readBody() throws IOException, InterruptedException {
      byte[] body = new byte[bodyBytes];
      unread = false;
      reader.body(body);
      return cipher.isPresent() && bodyBytes > 0 ? cipher.get().decrypt(body) : body;
    }

    @Override
    public boolean isClientConnected() throws InterruptedException {
      return reader.isConnected();
    }

    @Override
    public void reply(HttpReply reply) throws IOException, InterruptedException {
      if (unread) {
        skipBodyAndWrite(reply);
      } else {
        write(reply);
      }
    }
  }

  private static HttpReply busy(String why) {
    return HttpReply.of(ErrorResponse.Kind.UNAVAILABLE, why);
  }

  private void skipBodyAndWrite(HttpReply reply) throws IOException, InterruptedException {
    reader.body(new byte[0]);
    write(reply);
  }

  private void write(HttpReply reply) throws IOException, InterruptedException {
    byte[] body = reply.body();
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .set(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpChecksum.HEADER, HttpChecksum.ofReply(reply.status(), body))
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.X_FRAME_OPTIONS, "DENY")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONSOLE_POLICY)
        // A console goes on at other nodes. There are no cookies, so an unknown client's page gains
        // nothing.
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            String.join(
                ", ",
                "authorization",
                BoundToken.CHALLENGE,
                HttpChecksum.HEADER,
                SeenPosition.HEADER,
                RequestCipher.HEADER))
        .set(
            HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS,
            String.join(", ", BoundToken.PROOF, HttpChecksum.HEADER, SeenPosition.HEADER))
        .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 600);
    proof.ifPresent(each -> response.headers().set(BoundToken.PROOF, each));
    position.ifPresent(each -> response.headers().set(SeenPosition.HEADER, each.text()));
    position = Optional.empty();
    if (!reply.version().isEmpty()) {
      response.headers().set(HttpHeaderNames.ETAG, "\"" + reply.version() + "\"");
    }
    channel.write(response);
    int at = 0;
    for (; body.length - at > WRITE_BYTES; at += WRITE_BYTES) {
      send(new DefaultHttpContent(Unpooled.wrappedBuffer(body, at, WRITE_BYTES)));
    }
    send(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body, at, body.length - at)));
  }

  private void send(Object piece) throws IOException, InterruptedException {
    ChannelFuture sent = channel.writeAndFlush(piece);
    if (!sent.await(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !sent.isSuccess()) {
      throw new IOException("the client is not reading");
    }
  }
}
