package org.accrete.storage.message;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Mailbox;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;

/** How the storage agent reaches peers, the clock and slow work, and how those reach it. */
public final class StorageIo {
  public static final long SECOND = 1_000_000_000L;

  /** Work that waits for a disk. */
  public interface DiskCall<T> {
    T run() throws IOException;
  }

  /** A disk call with no result. */
  public interface DiskAction {
    void run() throws IOException;
  }

  private final NodeId self;
  private final Scheduler scheduler;
  private final Network network;
  private final Chunking chunking;
  private final Mailbox mailbox = new Mailbox();

  public StorageIo(NodeId self, Scheduler scheduler, Network network, Chunking chunking) {
    this.chunking = chunking;
    this.self = self;
    this.scheduler = scheduler;
    this.network = network;
  }

  public void start(Agent agent) {
    mailbox.open(scheduler, "storage", agent);
  }

  public NodeId self() {
    return self;
  }

  public Chunking chunking() {
    return chunking;
  }

  public long nanos() {
    return scheduler.nanos();
  }

  public void send(NodeId to, StorageMessage message) {
    send(to, StorageFrame.of(message, 0));
  }

  public void send(NodeId to, StorageFrame frame) {
    network.send(to, Traffic.PARTS, frame.bytes());
  }

  /** Has the agent run an event. Safe for any thread; each caller bounds what it posts. */
  public void post(Runnable event) {
    mailbox.execute(event);
  }

  public int runPosted(int limit) {
    return mailbox.run(limit);
  }

  /** Runs the disk call off the agent's thread, and then one of the two outcomes on it. */
  public <T> void callBlocking(
      DiskCall<T> call, Consumer<T> succeeded, Consumer<IOException> failed) {
    callOn(scheduler::blocking, call, succeeded, failed);
  }

  /** The same for a call that mostly computes. */
  public <T> void callComputing(
      DiskCall<T> call, Consumer<T> succeeded, Consumer<IOException> failed) {
    callOn(scheduler::compute, call, succeeded, failed);
  }

  private <T> void callOn(
      Executor threads, DiskCall<T> call, Consumer<T> succeeded, Consumer<IOException> failed) {
    threads.execute(() -> {
      try {
        T result = call.run();
        post(() -> succeeded.accept(result));
      } catch (IOException e) {
        post(() -> failed.accept(e));
      } catch (InternalError e) {
        // How the JVM reports that a mapped file was cut short or could not be read.
        post(() -> failed.accept(new IOException("a mapped file cannot be read", e)));
      }
    });
  }

  public void runBlocking(DiskAction action, Runnable succeeded, Consumer<IOException> failed) {
    callBlocking(
        () -> {
          action.run();
          return true;
        },
        _ -> succeeded.run(),
        failed);
  }
}
