package org.accrete.control.placement;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The sets of hosts that hold all copies of some partition. Losing one such set at once loses data,
 * so a new replica goes to a set that is in use if it can (Cidon et al., "Copysets", 2013).
 */
final class Copysets {
  private final Map<String, Set<Set<String>>> byHost = new HashMap<>();

  void add(Set<String> hosts) {
    hosts.forEach(host -> byHost.computeIfAbsent(host, _ -> new LinkedHashSet<>()).add(hosts));
  }

  /** The hosts of every copyset that contains all of these, of which there must be some. */
  Set<String> around(Set<String> hosts) {
    Set<String> found = new LinkedHashSet<>();
    byHost.getOrDefault(hosts.iterator().next(), Set.of()).stream()
        .filter(copyset -> copyset.containsAll(hosts))
        .forEach(found::addAll);
    return found;
  }
}
