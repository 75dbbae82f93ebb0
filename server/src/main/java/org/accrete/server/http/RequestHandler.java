package org.accrete.server.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.accrete.client.SeenPosition;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Caller;

/**
 * What a {@link HttpServer} serves. It may block, and throws only what its {@link Exchange} does.
 */
public interface RequestHandler {
  /** Decides from the headers alone, so that the body of a request with no token is never kept. */
  Screening screen(Head head);

  /** Shows the client that a node is answering. Empty unless the request's token is genuine. */
  Optional<String> prove(Head head, String challenge);

  /** What decrypts an encrypted request. Empty unless its token is genuine. */
  Optional<RequestCipher> cipher(Head head);

  /** Reads the body once there is room for it, and sends the reply while its room is still held. */
  void answer(Caller caller, Head head, Exchange exchange) throws IOException, InterruptedException;

  /** A request whose body has not been read, and the way back to its client. */
  interface Exchange {
    int bodyBytes();

    /** The body's first bytes, or all of a shorter one. They are still to be read afterwards. */
    byte[] peek(int count) throws IOException, InterruptedException;

    byte[] readBody() throws IOException, InterruptedException;

    /** False if the client closed its connection before this call. */
    boolean isClientConnected() throws InterruptedException;

    /** The furthest that the client says that it has seen. */
    Optional<SeenPosition> clientsPosition();

    /** Has the reply tell the client of a position to remember. */
    void tellPosition(SeenPosition position);

    /** Skips the body if it has not been read. */
    void reply(HttpReply reply) throws IOException, InterruptedException;
  }

  /**
   * A request's first line and its token, which is empty if it has none.
   *
   * @param ifMatch that header, or empty
   * @param local the address at which the client reached this node
   * @param takesWholeToken whether the connection has TLS, or the operator has chosen to do without
   */
  record Head(
      String method,
      String target,
      String token,
      String ifMatch,
      InetSocketAddress local,
      boolean takesWholeToken) {}

  /** What the headers of a request show. */
  sealed interface Screening {}

  /** It needs no token, or lacks a good one. */
  record Answered(HttpReply reply) implements Screening {}

  /** It is to be read and answered, unless its body is longer than this. */
  record Authenticated(Caller caller, int maxBodyBytes) implements Screening {}
}
