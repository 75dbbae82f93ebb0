package org.accrete.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;

/**
 * Matches answers to requests on one kind of traffic. Every call ends: with its answer, with what
 * the other side threw, when the link breaks, or when its time is up.
 *
 * <p>A frame is a kind (one byte), the call's number (eight) and a body. Numbers start at random,
 * so an answer meant for an earlier life of this node matches nothing.
 */
public final class RpcChannel {
  private static final byte REQUEST = 0;
  private static final byte ANSWER = 1;
  private static final byte FAILURE = 2;
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** Answers requests. It may block. */
  public interface Server {
    byte[] serve(NodeId from, byte[] request) throws IOException;
  }

  private record Call(NodeId to, CompletableFuture<byte[]> answer) {}

  private final Network network;
  private final Traffic traffic;
  private final Executor executor;
  private final Server server;
  private final AtomicLong numbers = new AtomicLong(ThreadLocalRandom.current().nextLong());
  private final Map<Long, Call> pending = new ConcurrentHashMap<>();

  /** Callers wait for their answers, which bounds what reaches {@code executor}. */
  public RpcChannel(Network network, Traffic traffic, Executor executor, Server server) {
    this.network = network;
    this.traffic = traffic;
    this.executor = executor;
    this.server = server;
  }

  public CompletableFuture<byte[]> call(NodeId to, byte[] request, Duration timeout) {
    long number = numbers.incrementAndGet();
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    pending.put(number, new Call(to, answer));
    send(to, REQUEST, number, request);
    return answer
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> pending.remove(number));
  }

  /** Waits for a call, and turns any way of failing into an {@link IOException}. */
  public static <T> T await(CompletableFuture<T> call) throws IOException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  public void receive(NodeId from, byte[] frame) {
    long number = ByteBuffer.wrap(frame).getLong(1);
    byte[] body = Arrays.copyOfRange(frame, HEADER_BYTES, frame.length);
    if (frame[0] == REQUEST) {
      executor.execute(() -> serve(from, number, body));
      return;
    }
    Call call = pending.get(number);
    if (call != null && frame[0] == ANSWER) {
      call.answer().complete(body);
    } else if (call != null) {
      call.answer().completeExceptionally(new IOException(from + ": " + new String(body, UTF_8)));
    }
  }

  /** Fails the calls that wait for a node whose link has broken. */
  public void unreachable(NodeId node) {
    for (Call call : pending.values()) {
      if (call.to().equals(node)) {
        call.answer().completeExceptionally(new IOException(node + " cannot be reached"));
      }
    }
  }

  private void serve(NodeId from, long number, byte[] request) {
    try {
      send(from, ANSWER, number, server.serve(from, request));
    } catch (IOException | RuntimeException e) {
      send(from, FAILURE, number, e.toString().getBytes(UTF_8));
    }
  }

  private void send(NodeId to, byte kind, long number, byte[] body) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    network.send(to, traffic, frame.put(kind).putLong(number).put(body).array());
  }
}
