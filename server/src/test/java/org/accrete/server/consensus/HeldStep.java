package org.accrete.server.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.accrete.core.testing.MethodHook;

/** Stops other threads at the start of a method, as a busy machine may, until it is released. */
final class HeldStep implements AutoCloseable {
  /** The classes that a scenario must have hooked. */
  static final String CLASSES =
      "org\\.apache\\.ratis\\.server\\.(impl|leader|raftlog)\\..*"
          + "|org\\.accrete\\.server\\.(rpc\\..*|consensus\\.(?!Held|Test|.*Test|Delayed).*)";

  private static final List<HeldStep> ARMED = new CopyOnWriteArrayList<>();

  static {
    MethodHook.onEntry(method -> ARMED.forEach(each -> each.enter(method)));
  }

  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final AtomicInteger arrivals = new AtomicInteger();
  private final Thread tester = Thread.currentThread();
  private final String step;
  private final Pattern name;
  private final int threads;

  HeldStep(String step) {
    this(step, 1);
  }

  /**
   * Holds the next so many threads that reach the step.
   *
   * @param step {@code CLASS.METHOD}, or {@code CLASS.lambda$METHOD} for any lambda in it
   */
  HeldStep(String step, int threads) {
    this.step = step;
    this.threads = threads;
    name = Pattern.compile(".*\\." + Pattern.quote(step) + "(\\$\\d+)?");
    ARMED.add(this);
  }

  private void enter(String method) {
    if (method.contains(step)
        && name.matcher(method).matches()
        && !Thread.currentThread().equals(tester)
        && arrivals.getAndIncrement() < threads) {
      released.join(); // An interrupt does not wake a thread that has no processor.
    }
  }

  boolean isReached() {
    return arrivals.get() > 0;
  }

  void awaitReached() {
    TestCoordinators.await(step, this::isReached);
  }

  void release() {
    ARMED.remove(this);
    released.complete(null);
  }

  @Override
  public void close() {
    release();
  }
}
