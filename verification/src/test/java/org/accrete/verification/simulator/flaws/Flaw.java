package org.accrete.verification.simulator.flaws;

import java.util.List;
import java.util.stream.Stream;

/**
 * A mistake that is easy to make, as edits to the production sources, and what catches it. Flaws
 * are listed by the package that their first edit changes.
 */
record Flaw(String name, Catcher catcher, List<SourceEdit> edits) {
  Flaw(String name, Catcher catcher, SourceEdit... edits) {
    this(name, catcher, List.of(edits));
  }

  static List<Flaw> all() {
    return Stream.of(
            AggregateFlaws.ALL,
            ExchangeFlaws.ALL,
            FloodFlaws.ALL,
            MembershipFlaws.ALL,
            PassFlaws.ALL,
            PlannerFlaws.ALL,
            ProgressFlaws.ALL,
            QueryControlFlaws.ALL,
            RecoveryFlaws.ALL,
            RunFlaws.ALL,
            SmallQueryFlaws.ALL,
            SpillFlaws.ALL,
            StateFlaws.ALL,
            RefreshFlaws.ALL,
            RewriteFlaws.ALL,
            VersionFlaws.ALL,
            StorageFlaws.ALL,
            WorkerFlaws.ALL)
        .flatMap(List::stream)
        .toList();
  }

  static Flaw named(String name) {
    return all().stream()
        .filter(flaw -> flaw.name.equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("there is no flaw " + name));
  }

  @Override
  public String toString() {
    return name;
  }
}
