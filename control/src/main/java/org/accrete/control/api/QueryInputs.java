package org.accrete.control.api;

import java.util.List;
import java.util.Optional;

/**
 * What a query's answer depends on, of all that is stored.
 *
 * @param unbound the program's names for the needed inputs that got no stored rows
 */
public record QueryInputs(List<Recipe.Input> read, List<String> unbound) {
  /**
   * For a query that repeats part of an earlier one, a relation that it does not see as that did.
   */
  public Optional<String> changedSince(QueryInputs earlier) {
    Optional<String> changed =
        read.stream()
            .filter(input -> !earlier.read.contains(input))
            .map(input -> input.relation() + " in data set " + input.dataset())
            .findFirst();
    return changed.isPresent() || read.containsAll(earlier.read)
        ? changed
        : unbound.stream().filter(name -> !earlier.unbound.contains(name)).findFirst();
  }
}
