package org.accrete.core.usage;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Charges everything that one node uses to the stages and loads that are running. Safe for any
 * thread.
 *
 * <p>It reads the totals of the whole process, so no way of moving rows can escape it. Work that
 * runs alone is therefore counted exactly, with whatever the node does in the background. Work that
 * runs side by side shares each increase in proportion to the time that the node spent on each.
 * Stages and loads take their ids from one sequence, so an id names an account.
 */
public final class UsageMeter {
  private static final class Account {
    final AtomicLong workedNanos = new AtomicLong();
    final AtomicLong busyNanos = new AtomicLong();
    ResourceUsage charged = ResourceUsage.NONE;
    long weight;
  }

  private final Supplier<ResourceUsage> totals;
  private final Map<Long, Account> accounts = new ConcurrentHashMap<>();
  private List<Long> stages = List.of();
  private List<Long> loads = List.of();
  private volatile List<Long> runningIds = List.of();
  private ResourceUsage lastTotals = ResourceUsage.NONE;

  /** {@code totals} gives what the process has used since it started. */
  public UsageMeter(Supplier<ResourceUsage> totals) {
    this.totals = totals;
  }

  /**
   * Opens accounts for those of the running stages and loads that have none, and closes the rest.
   */
  public synchronized void track(List<Long> runningStages, List<Long> runningLoads) {
    if (stages.equals(runningStages) && loads.equals(runningLoads)) {
      return;
    }
    charge();
    stages = runningStages;
    loads = runningLoads;
    Set<Long> running = new HashSet<>(stages);
    running.addAll(loads);
    runningIds = running.stream().sorted().toList();
    accounts.keySet().retainAll(running);
    running.forEach(id -> accounts.computeIfAbsent(id, _ -> new Account()));
  }

  /** The ids of the running stages and loads. */
  public List<Long> running() {
    return runningIds;
  }

  /** Says that a thread has spent so long on a stage or a load. It takes no lock. */
  public void worked(long id, long nanos) {
    Account account = accounts.get(id);
    if (account != null) {
      account.workedNanos.addAndGet(nanos);
      account.busyNanos.addAndGet(nanos);
    }
  }

  /** All the time that has been {@linkplain #worked worked} on a stage or a load. */
  public long busyNanos(long id) {
    Account account = accounts.get(id);
    return account == null ? 0 : account.busyNanos.get();
  }

  /** What a stage or a load has cost this node up to now. */
  public synchronized ResourceUsage usageOf(long id) {
    charge();
    return Optional.ofNullable(accounts.get(id))
        .map(account -> account.charged)
        .orElse(ResourceUsage.NONE);
  }

  /** What each running load has cost this node up to now. */
  public synchronized Map<Long, ResourceUsage> usageOfLoads() {
    Map<Long, ResourceUsage> usage = new TreeMap<>();
    if (!loads.isEmpty()) {
      charge();
      loads.forEach(id -> usage.put(id, requireNonNull(accounts.get(id)).charged));
    }
    return usage;
  }

  private void charge() {
    ResourceUsage now = totals.get();
    ResourceUsage increase = now.less(lastTotals);
    lastTotals = now;
    Collection<Account> open = accounts.values();
    open.forEach(account -> account.weight = account.workedNanos.getAndSet(0));
    if (open.stream().allMatch(account -> account.weight == 0)) {
      // The node only kept copies or relayed. A load may stay open long after its client has gone.
      (stages.isEmpty() ? loads : stages)
          .forEach(id -> requireNonNull(accounts.get(id)).weight = 1);
    }
    double sum = open.stream().mapToLong(account -> account.weight).sum();
    open.forEach(
        account -> account.charged = account.charged.plus(increase.times(account.weight / sum)));
  }
}
