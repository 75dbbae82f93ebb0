package org.accrete.control;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.accrete.base.routing.Router;
import org.accrete.base.world.NodeId;
import org.accrete.control.message.FileReport;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Member;
import org.accrete.control.state.Roster;
import org.accrete.control.state.Seats;
import org.accrete.control.state.Stage;
import org.accrete.control.tree.Relay;
import org.accrete.control.tree.Replica;
import org.accrete.engine.Engine;
import org.accrete.storage.Storage;
import org.accrete.storage.manifest.Holdings;
import org.accrete.storage.manifest.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Passes the shared state to this node's engine and storage, and reports what storage holds.
 *
 * <p>They are told nothing until a version names this very process as a member. So they never see a
 * state from before it started, whatever was on its disk and whoever sends it one.
 */
final class Dispatcher {
  private static final int FEW_NODES = 8;

  private final Identity self;
  private final Relay relay;
  private final Engine engine;
  private final Storage storage;
  private final Router router;
  private Instructions instructions = new Instructions(new Catalogue().roster());
  private Roster roster = instructions.roster();
  private volatile Manifest manifest = Manifest.UNKNOWN;
  private volatile List<Long> running = List.of();
  private volatile boolean crowded;
  private List<Seats> seats = List.of();
  private volatile Consumer<NodeId> departed = _ -> {};
  private boolean admitted;
  private long briefedVersion;
  private long auditedFromVersion;
  private @Nullable FileReport reported;

  Dispatcher(Identity self, Relay relay, Engine engine, Storage storage, Router router) {
    this.self = self;
    this.relay = relay;
    this.engine = engine;
    this.storage = storage;
    this.router = router;
  }

  /** Safe for any thread. */
  void onDeparture(Consumer<NodeId> listener) {
    departed = listener;
  }

  Epoch epoch() {
    return roster.epoch();
  }

  /** Safe for any thread. */
  Manifest manifest() {
    return manifest;
  }

  /** Whether the query had a stage running when this node last heard. Safe for any thread. */
  boolean wasRunning(long query) {
    return running.contains(query);
  }

  boolean isCrowded() {
    return crowded;
  }

  /** Whether the leader may be waiting for this node's next report. */
  boolean owesReport() {
    return admitted
        && (reported == null
            || reported.audit() != roster.epoch().audit()
            || !reported.unavailable().containsAll(reported.lacking()));
  }

  void step() {
    Replica replica = relay.replica();
    if (replica.version() != briefedVersion) {
      briefedVersion = replica.version();
      brief(replica.state());
    }
    Holdings holdings = storage.holdings();
    if (admitted && holdings.version() >= auditedFromVersion) {
      report(holdings);
    }
  }

  private void brief(Catalogue state) {
    Roster next = state.roster();
    admitted |= next.isLive(self.id(), self.incarnation());
    if (!admitted) {
      return;
    }
    if (next != roster) {
      if (next.epoch().audit() != roster.epoch().audit()) {
        auditedFromVersion = briefedVersion;
      }
      roster.live().stream()
          .filter(member -> !next.isLive(member.id(), member.identity().incarnation()))
          .map(Member::id)
          .forEach(departed);
      roster = next;
      instructions = new Instructions(next);
      List<Member> all =
          state.all(Member.class).stream().sorted(Comparator.comparing(Member::host)).toList();
      int hosts = (int) all.stream().map(Member::host).distinct().count();
      router.update(all.stream().map(Member::id).toList(), next.liveIds(), hosts);
      seats = next.placement().stream().filter(s -> s.holders().contains(self.id())).toList();
    }
    running = state.all(Stage.class).stream().map(Stage::query).toList();
    crowded = running.size() > 1 && next.live().size() > FEW_NODES;
    manifest = instructions.manifest(state, briefedVersion);
    storage.update(manifest);
    if (!next.placement().isEmpty()) {
      engine.update(instructions.orders(state));
    }
  }

  private void report(Holdings holdings) {
    Set<Integer> partial = new TreeSet<>();
    Set<Integer> uncheckpointed = new TreeSet<>();
    for (Seats held : seats) {
      if (!holdings.whole().contains(held.partition())) {
        partial.add(held.partition());
      }
      if (held.followers().contains(self.id()) && !engine.holdsCheckpoints(held.partition())) {
        uncheckpointed.add(held.partition());
      }
    }
    Set<Long> unavailable = new TreeSet<>();
    holdings.unavailable().forEach(part -> unavailable.add(part.table()));
    long serial = reported == null ? 0 : reported.serial();
    FileReport report =
        new FileReport(
            self.id(),
            roster.epoch().audit(),
            serial,
            partial,
            new TreeSet<>(holdings.lacking()),
            unavailable,
            uncheckpointed,
            holdings.diskFault());
    if (!report.equals(reported)) {
      reported = report.numbered(serial + 1);
      relay.report(reported);
    }
  }
}
