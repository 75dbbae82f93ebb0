package org.accrete.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;

/**
 * A node's TLS, for the connections that it makes and those that it takes.
 *
 * <p>It is BoringSSL wherever that loads, and otherwise the JDK's. A large cluster's first query
 * has each node shake hands with hundreds at once, which the JDK's does slowly enough to keep
 * heartbeats waiting (journal/scale.md).
 */
public record NodeTls(SslContext dialling, SslContext listening) {
  public SslHandler handler(boolean dials, ByteBufAllocator buffers) {
    return (dials ? dialling : listening).newHandler(buffers);
  }
}
