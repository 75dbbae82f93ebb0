package org.accrete.server.consensus;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.accrete.control.port.Consensus;
import org.accrete.core.env.NodeId;

/** The log of a cluster of one that need not outlive its process: entries are applied in order. */
public final class SoloConsensus implements Consensus, AutoCloseable {
  private final ExecutorService applying =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("consensus").daemon().factory());
  private final CompletableFuture<AppliedState> applied = new CompletableFuture<>();
  private final Voters voters;
  private long index;

  public SoloConsensus(NodeId self) {
    voters = new Voters(List.of(self), Set.of(self));
  }

  public void start(StateMachine machine) {
    applied.complete(new AppliedState(machine));
  }

  @Override
  public OptionalLong leadingTerm() {
    return OptionalLong.of(1);
  }

  @Override
  public boolean isPrivate() {
    return true;
  }

  @Override
  public CompletableFuture<Void> propose(byte[] entry) {
    return CompletableFuture.runAsync(() -> applied.join().apply(index++, entry), applying);
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return CompletableFuture.runAsync(() -> {}, applying);
  }

  @Override
  public Voters voters() {
    return voters;
  }

  @Override
  public boolean replace(NodeId lost, NodeId successor) {
    return false;
  }

  @Override
  public void standBy() {}

  @Override
  public void close() {
    applying.shutdown();
  }
}
