package org.accrete.core.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All that nodes must be told to say where the time of a query or a load went. A load that began 90
 * seconds ago, and is still copying, would be:
 *
 * {@snippet :
 * WorkPhases.of(90_000, List.of(
 *     new Phase("reading and scattering", 0, 60_000),
 *     new Phase("sorting", 60_000, 80_000),
 *     new Phase("copying", 80_000, 90_000, Activity.WAITING_FOR_COPY)));
 * }
 *
 * @param ageMillis how long ago the work began, so that no two clocks need agree
 * @param phases in order, and without overlaps
 */
public record WorkPhases(long ageMillis, List<Phase> phases) {
  private static final int MOST_PHASES = 40;

  /** The whole work is cut into about so many slices, for drawing it and to find its tails. */
  private static final int SLICES = 96;

  private static final long SHORTEST_SLICE_MILLIS = 50;
  private static final String AND_OTHERS = ", and shorter phases";

  /** Drops empty phases, and joins the shortest neighbours if there are many. */
  public static WorkPhases of(long ageMillis, List<Phase> all) {
    List<Phase> kept = new ArrayList<>(all);
    kept.removeIf(phase -> phase.millis() == 0);
    while (kept.size() > MOST_PHASES) {
      int first =
          IntStream.range(0, kept.size() - 1)
              .boxed()
              .min(Comparator.comparingLong(i -> kept.get(i).millis() + kept.get(i + 1).millis()))
              .orElseThrow();
      Phase late = kept.remove(first + 1);
      Phase early = kept.get(first);
      String title = (early.millis() >= late.millis() ? early : late).title();
      kept.set(
          first,
          new Phase(
              title.endsWith(AND_OTHERS) ? title : title + AND_OTHERS,
              early.fromMillis(),
              late.toMillis()));
    }
    return new WorkPhases(ageMillis, List.copyOf(kept));
  }

  /** The same work, as it would be described so much later. */
  public WorkPhases after(long millis) {
    return new WorkPhases(ageMillis + millis, phases);
  }

  /** Nodes have no use for the titles. */
  public WorkPhases untitled() {
    return new WorkPhases(
        ageMillis,
        phases.stream()
            .map(each -> new Phase("", each.fromMillis(), each.toMillis(), each.waitsFor()))
            .toList());
  }

  public long millis() {
    return phases.isEmpty() ? 0 : phases.getLast().toMillis() - phases.getFirst().fromMillis();
  }

  /** Into how many equal slices one of the phases is cut. */
  public int slicesOf(Phase phase) {
    return 1 + (int) (phase.millis() / Math.max(SHORTEST_SLICE_MILLIS, millis() / SLICES));
  }
}
