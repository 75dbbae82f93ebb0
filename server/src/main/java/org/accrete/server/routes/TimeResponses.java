package org.accrete.server.routes;

import static org.accrete.server.routes.Futures.await;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.accrete.client.api.TimeProfile;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.TimeAnswers;
import org.accrete.core.env.NodeId;
import org.accrete.core.time.Activity;
import org.accrete.core.time.NodeTime;
import org.accrete.core.time.Phase;
import org.accrete.core.time.Shares;
import org.accrete.core.time.Straggler;
import org.accrete.core.time.Tally;
import org.accrete.core.time.TimeTable;
import org.accrete.core.time.WorkPhases;

/** Asks the nodes where their time went in any phases, and gives that the API's form. */
final class TimeResponses {
  /** Nodes take their readings no closer together. */
  private static final long SHORTEST_MILLIS = 100;

  private static final String WAITING_FOR = "waiting_for_";

  private TimeResponses() {}

  /**
   * Follows the request's parameters {@code time} and {@code node}. Empty if no time is wanted, or
   * the work was too short to measure.
   */
  static Optional<TimeProfile> survey(
      ClusterService service, RouteRequest request, Supplier<WorkPhases> phases) {
    String detail = request.optional("time").orElse("table");
    if (!List.of("none", "table", "slices").contains(detail)) {
      throw Refusal.badRequest("time must be none, table or slices");
    } else if (detail.equals("none")) {
      return Optional.empty();
    }
    WorkPhases work = phases.get();
    if (work.millis() < SHORTEST_MILLIS) {
      return Optional.empty();
    }
    TimeAnswers answers = await(service.timeIn(work, request.optional("node").map(NodeId::new)));
    return Optional.of(
        of(TimeTable.of(work, answers.members(), answers.byNode()), detail.equals("slices")));
  }

  static TimeProfile of(TimeTable table, boolean withSlices) {
    TimeTable.Row whole = table.whole();
    double machineMillis = Math.max(1.0, (double) whole.machines() * whole.phase().millis());
    return new TimeProfile(
        table.rows().stream().map(row -> phase(row, table.work().slicesOf(row.phase()))).toList(),
        phase(whole, 0),
        table.machines().stream().map(machine -> machine(machine, withSlices)).toList(),
        table.unrecorded().stream().map(NodeId::address).toList(),
        rounded(Math.min(1, whole.all().count(Tally.SHARED_MILLIS) / machineMillis)));
  }

  /** Such as {@code waiting_for_credit}. */
  static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static TimeProfile.PhaseTime phase(TimeTable.Row row, int slices) {
    Phase phase = row.phase();
    return new TimeProfile.PhaseTime(
        phase.title(),
        phase.fromMillis() / 1e3,
        phase.millis() / 1e3,
        slices,
        new TimeProfile.Finished(
            row.halfMillis() / 1e3, row.mostMillis() / 1e3, row.lastMillis() / 1e3),
        fractions(row.shares()),
        traffic(row.all(), Math.max(1, row.machines())),
        row.stragglers().stream()
            .map(each ->
                new TimeProfile.HeldUp(each.node().address(), name(each.reason()), why(each)))
            .toList());
  }

  private static TimeProfile.MachineTime machine(TimeTable.Machine machine, boolean withSlices) {
    return new TimeProfile.MachineTime(
        machine.node().address(),
        machine.parts().stream().map(part -> part.finishedMillis() / 1e3).toList(),
        fractions(machine.whole().shares()),
        traffic(machine.whole(), 1),
        withSlices ? slices(machine.times()) : null);
  }

  private static List<int[]> slices(List<NodeTime> times) {
    int waiting = Activity.WAITS.getFirst().ordinal();
    List<int[]> slices = new ArrayList<>();
    for (NodeTime time : times) {
      for (int slice = 0; slice < time.slices(); slice++) {
        int[] percent = new int[waiting + 1];
        for (Activity activity : Activity.ALL) {
          percent[Math.min(waiting, activity.ordinal())] += time.thousandths(slice, activity);
        }
        Arrays.setAll(percent, i -> (percent[i] + 5) / 10);
        slices.add(percent);
      }
    }
    return slices;
  }

  private static TimeProfile.Fractions fractions(Shares shares) {
    Map<String, Double> causes = new LinkedHashMap<>();
    for (Activity cause : Activity.WAITS) {
      causes.put(name(cause).substring(WAITING_FOR.length()), rounded(shares.share(cause)));
    }
    return new TimeProfile.Fractions(
        rounded(shares.share(Activity.COMPUTING)),
        rounded(shares.share(Activity.SENDING)),
        rounded(shares.share(Activity.DISK)),
        rounded(shares.share(Activity.UPKEEP)),
        rounded(shares.share(Activity.STOLEN)),
        rounded(shares.waiting()),
        causes);
  }

  private static TimeProfile.Traffic traffic(TimeTable.Part part, int machines) {
    return new TimeProfile.Traffic(
        part.count(Tally.FRAMES) / machines,
        part.count(Tally.SENT_BYTES) / machines,
        part.count(Tally.RELAYED_BYTES) / machines,
        part.count(Tally.CHECKPOINT_BYTES) / machines,
        part.count(Tally.WRITTEN_BYTES) / machines,
        part.count(Tally.VECTOR_ROWS) / Math.max(1, part.count(Tally.VECTORS)));
  }

  private static String why(Straggler straggler) {
    String finding =
        switch (straggler.reason()) {
          case SLOWER_MACHINE -> "a slower machine: it lost";
          case SPARED -> "a slower machine, whose work ended early or was moved: it lost";
          case MORE_WORK -> "more work: it computed and sent for";
          case DISK -> "its disk: that took";
          case UPKEEP -> "compiling, collecting garbage or coordinating: that took";
          case INPUT -> "fetching its input: that took";
          case WAITING -> "waiting for others: it finished late, and waited for";
        };
    return "%s %d%% of its time, against %d%% on the others"
        .formatted(
            finding, Math.round(100 * straggler.share()), Math.round(100 * straggler.usualShare()));
  }

  private static double rounded(double fraction) {
    return Math.round(1000 * fraction) / 1e3;
  }
}
