package org.accrete.compiler.check;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Stratum;

/**
 * For a program with {@code .only}, takes away the inputs that the chosen relations do not depend
 * on, and the assertions about those. So one part of a library program can be run without the data
 * that its other parts need.
 */
final class UnneededInputs {
  private UnneededInputs() {}

  /**
   * The relations, in the same order.
   *
   * @param strata each after those that it reads
   */
  static List<Relation> remove(List<Relation> relations, List<Stratum> strata) {
    Set<String> needed = new HashSet<>();
    relations.stream().filter(Relation::isOutput).forEach(output -> needed.add(output.name()));
    for (Stratum stratum : strata.reversed()) {
      if (stratum.relations().stream().anyMatch(needed::contains)) {
        reads(stratum).forEach(needed::add);
      }
    }
    Set<String> incomplete = new HashSet<>();
    relations.stream()
        .filter(each -> each.isInput() && !needed.contains(each.name()))
        .forEach(input -> incomplete.add(input.name()));
    for (Stratum stratum : strata) {
      if (reads(stratum).anyMatch(incomplete::contains)) {
        incomplete.addAll(stratum.relations());
      }
    }
    return relations.stream()
        .map(each ->
            incomplete.contains(each.name())
                ? new Relation(
                    each.name(),
                    each.columns(),
                    each.mark(),
                    List.of(),
                    List.of(),
                    false,
                    Optional.empty())
                : each)
        .toList();
  }

  private static Stream<String> reads(Stratum stratum) {
    return stratum.rules().stream()
        .flatMap(rule -> rule.body().stream())
        .flatMap(Literal::relations);
  }
}
