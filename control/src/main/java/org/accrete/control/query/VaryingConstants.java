package org.accrete.control.query;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.QueryTemplate;
import org.accrete.compiler.planner.RuleConstants;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Term;
import org.accrete.core.memory.LruMap;
import org.accrete.core.wire.Footprint;

/**
 * Learns which numbers in a program's rules change from one query to the next, as a parameter does,
 * or the id in {@code ?- halo(42, d, s, m, h).} The others stay constants, for the planner's sake.
 */
final class VaryingConstants {
  private static final long REMEMBERED_BYTES = 4 << 20;

  private record Seen(List<Term.Constant> first, BitSet varied) {}

  /** By the template in which every number is a fact. */
  private final LruMap<QueryTemplate, Seen> programs = new LruMap<>(REMEMBERED_BYTES);

  /** The program with facts in place of the numbers that have varied, if any have. */
  Optional<Program> lift(Program program) {
    RuleConstants all = new RuleConstants(program, _ -> true);
    QueryTemplate shape = QueryTemplate.of(all.lifted(), Map.of()).template();
    Seen seen = programs.find(shape).orElse(null);
    if (seen == null) {
      programs.put(shape, new Seen(all.values(), new BitSet()), Footprint.of(shape));
      return Optional.empty();
    }
    IntStream.range(0, seen.first.size())
        .filter(number -> !seen.first.get(number).equals(all.values().get(number)))
        .forEach(seen.varied::set);
    return seen.varied.isEmpty()
        ? Optional.empty()
        : Optional.of(new RuleConstants(program, seen.varied::get).lifted());
  }
}
