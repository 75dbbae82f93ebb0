package org.accrete.workloads;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;

/**
 * All that it takes to make a data set, small enough to send to every worker.
 *
 * @param kind a {@link GeneratorKind#label}
 * @param rows roughly how many rows to make
 * @param options values for any of the kind's {@link GeneratorKind#options}
 */
public record GeneratorSpec(String kind, long seed, long rows, Map<String, String> options) {
  private static final long MOST_ROWS = 100_000_000_000L;
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  /**
   * The data set's relations, the largest first.
   *
   * @throws InputError if the kind, the size or an option makes no sense
   */
  public List<RowSource> sources() {
    GeneratorKind chosen = GeneratorKind.labelled(kind);
    if (rows < 1 || rows > MOST_ROWS) {
      throw error("cannot make " + rows + " rows", "Ask for 1 to " + MOST_ROWS + ".");
    }
    List<String> known = chosen.options().stream().map(GeneratorOption::name).toList();
    for (String name : options.keySet()) {
      if (!known.contains(name)) {
        throw error("there is no option " + name, "Its options are " + known + ".");
      }
    }
    List<RowSource> sources = new ArrayList<>(chosen.sources(this));
    int properties = (int) number(WidenedRelation.PROPERTIES, 0, WidenedRelation.MOST_PROPERTIES);
    if (properties > 0) {
      sources.set(0, new WidenedRelation(sources.getFirst(), properties));
    }
    return List.copyOf(sources);
  }

  /** About what its {@link #sources} keep on the heap. Making them takes twice as much. */
  public long heapBytes() {
    return switch (GeneratorKind.labelled(kind)) {
      case UNIVERSE -> MergerHistory.heapBytes(this, ParticleMembership.ROWS_PER_CELL);
      case HALO_GRAPH -> MergerHistory.heapBytes(this, HaloGraph.TRIAL_ROWS_PER_CELL);
      case DEEP_FOREST -> 2L * Integer.BYTES * Math.clamp(rows, 0, DeepForest.TILE_EDGES);
      case REALISTIC_UNIVERSE, REALISTIC_GRAPH, GRAPH, PATH, FAMILIES, CITATIONS, POINTERS -> 0;
    };
  }

  long number(GeneratorOption option, long least, long most) {
    String text = text(option);
    String remedy = "Give a whole number from " + least + " to " + most + ".";
    try {
      long value = Long.parseLong(text);
      if (value < least || value > most) {
        throw error(option.name() + " cannot be " + text, remedy);
      }
      return value;
    } catch (NumberFormatException e) {
      throw error(option.name() + " cannot be " + text, remedy);
    }
  }

  /** Both ends are included. */
  record Range(int first, int last) {}

  /** One number, two with a dash between them, or by default all from 0. */
  Range range(GeneratorOption option, int most) {
    String text = text(option);
    Matcher ends = RANGE.matcher(text.equals(option.fallback()) ? "0-" + most : text);
    if (ends.matches()) {
      int first = Integer.parseInt(ends.group(1));
      int last = ends.group(2) == null ? first : Integer.parseInt(ends.group(2));
      if (first <= last && last <= most) {
        return new Range(first, last);
      }
    }
    throw error(
        option.name() + " cannot be " + text,
        "Give a number from 0 to " + most + ", or a range such as 0-" + most + ".");
  }

  String choice(GeneratorOption option, String... choices) {
    String text = text(option);
    if (!List.of(choices).contains(text)) {
      throw error(option.name() + " cannot be " + text, "Choose from " + List.of(choices) + ".");
    }
    return text;
  }

  /** Each purpose has random numbers of its own, so that no two decisions are correlated. */
  StatelessRandom random(String purpose) {
    return StatelessRandom.of(seed, purpose);
  }

  private String text(GeneratorOption option) {
    return options.getOrDefault(option.name(), option.fallback());
  }

  private InputError error(String problem, String remedy) {
    return new InputError(kind, problem, remedy);
  }
}
