package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Answer;
import org.accrete.verification.simulator.Mishap;
import org.accrete.verification.simulator.Rig;
import org.accrete.verification.simulator.world.SimulatedNetwork.Fate;

/** Ways in which a snapshot could be gone before its two minutes are up. */
final class Snapshots {
  private static final int REPEATS = 30;

  private Snapshots() {}

  static void askedManyTimesAtOnce(Rig rig) {
    long query = longQuery(rig);
    List<CompletableFuture<Answer>> repeats =
        Stream.generate(
                () -> rig.askAt(rig.workers().getFirst(), service -> service.snapshot(query)))
            .limit(REPEATS)
            .toList();
    long taken = repeats.stream().map(rig::await).map(Answer::sequence).distinct().count();
    rig.limit("snapshots taken for one request", taken, 2);
  }

  /** The stage that is running has no output, so each request is answered at once. */
  static void askedWhileNothingIsNew(Rig rig) {
    String text =
        """
        .decl first(vertex: number) .output first
        first(x) :- x = range(0, 10).
        .decl slow(vertex: number, min length: number) .printsize slow
        slow(0, 0) :- !first(10).
        slow(x + 1, d + k) :- slow(x, d), x < 100, k = range(0, TRIES).
        """;
    long query = rig.submit(Jobs.laborious(text, Map.of(), 1_000));
    rig.pass(5 * SECOND);
    Answer first = rig.ask(service -> service.snapshot(query));
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      rig.ask(service -> service.snapshot(query));
    }
    rig.read(first);
  }

  /** A client gives up on a node that cannot hear the leader, but that node goes on asking. */
  static void askedAtADeafNode(Rig rig) {
    long query = longQuery(rig);
    NodeId deaf = rig.workers().getFirst();
    rig.network().cut((_, to) -> to.equals(deaf), EnumSet.allOf(Traffic.class), Fate.VANISHED);
    rig.pass(5 * SECOND);
    var _ = rig.askAt(deaf, service -> service.snapshot(query));
    Answer handed =
        rig.await(rig.askAt(rig.workers().getLast(), service -> service.snapshot(query)));
    rig.pass(15 * SECOND);
    rig.read(handed);
  }

  /** Every machine's wall clock is up to an hour out, and differently in each life. */
  static void keptByLeadersWithWrongClocks(Rig rig) {
    long query = longQuery(rig);
    Answer handed = rig.ask(service -> service.snapshot(query));
    for (int cuts = 0; cuts < 10; cuts++) {
      rig.strike(Mishap.BLACKOUT, rig.workers().getFirst(), SECOND);
      rig.pass(5 * SECOND);
    }
    rig.read(handed);
  }

  static void whoseHoldersAreAway(Rig rig) {
    long query = longQuery(rig);
    rig.pass(30 * SECOND);
    Answer handed = rig.ask(service -> service.snapshot(query));
    rig.twoHolders().forEach(holder -> rig.strike(Mishap.KILL, holder, 10 * SECOND));
    rig.pass(15 * SECOND);
    rig.read(handed);
  }

  private static long longQuery(Rig rig) {
    long query = rig.submit(Jobs.paths(Jobs.tree(rig.dice(), 100, 1), 1_000));
    rig.pass(5 * SECOND);
    return query;
  }
}
