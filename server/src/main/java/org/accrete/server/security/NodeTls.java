package org.accrete.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import java.util.Optional;

/**
 * A node's TLS, for the connections that it makes and those that it takes.
 *
 * <p>It is BoringSSL wherever that loads, and otherwise the JDK's. A large cluster's first query
 * has each node shake hands with hundreds at once, which the JDK's does slowly enough to keep
 * heartbeats waiting (journal/decisions/scale.md).
 *
 * @param required otherwise the node dials in plain text, and takes both kinds of connection
 */
public record NodeTls(SslContext dialling, SslContext listening, boolean required) {
  /** For a node that does not need TLS, but whose clients have a certificate, and so insist. */
  public NodeTls optional() {
    return new NodeTls(dialling, listening, false);
  }

  public Optional<ChannelHandler> handler(boolean dials, ByteBufAllocator buffers) {
    if (required) {
      return Optional.of((dials ? dialling : listening).newHandler(buffers));
    }
    return dials ? Optional.empty() : Optional.of(new OptionalSslHandler(listening));
  }
}
