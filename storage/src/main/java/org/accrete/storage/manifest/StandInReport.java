package org.accrete.storage.manifest;

import java.util.List;
import java.util.Map;
import org.accrete.core.table.Part;

/**
 * A node's share in committed parts that have a stand-in: a host that keeps a copy in place of a
 * replica that lagged, until that replica has its own.
 *
 * @param held the parts that it keeps as a stand-in, verified and fsynced
 * @param lacked for each table in which it has a stand-in itself, all the parts that it still lacks
 */
public record StandInReport(List<Part> held, Map<Long, List<Part>> lacked) {
  public static final StandInReport NONE = new StandInReport(List.of(), Map.of());

  public boolean concerns(long table) {
    return lacked.containsKey(table) || held.stream().anyMatch(part -> part.table() == table);
  }

  /**
   * Whether a replica that lacks some of the part's table and partition may lack this very part.
   */
  public boolean mayLack(Part part) {
    List<Part> parts = lacked.get(part.table());
    return parts == null || parts.contains(part);
  }
}
