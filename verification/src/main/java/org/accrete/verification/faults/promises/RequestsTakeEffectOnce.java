package org.accrete.verification.faults.promises;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.QueryHistory;

/** However often a submission is repeated, and wherever, it makes one query with its own id. */
final class RequestsTakeEffectOnce implements Promise {
  @Override
  public Stream<String> breaches(History history) {
    List<String> breaches = new ArrayList<>();
    Map<String, String> names = new HashMap<>();
    for (QueryHistory query : history.queries()) {
      List<String> ids =
          query.statuses().stream().map(seen -> seen.value().id()).distinct().toList();
      if (ids.size() > 1) {
        breaches.add(query.name() + " was submitted once, and ran as " + ids);
      }
      for (String id : ids) {
        String other = names.put(id, query.name());
        if (other != null) {
          breaches.add(other + " and " + query.name() + " both got the id " + id);
        }
      }
    }
    return breaches.stream();
  }
}
