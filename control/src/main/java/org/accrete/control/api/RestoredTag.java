package org.accrete.control.api;

import java.util.List;
import java.util.Optional;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.wire.Tag;

/**
 * A tag from a backup. The load that restores it has its relations as {@code RELATION@TAG}.
 *
 * @param continued those of its relations whose rows the next tag has too, or the data set if there
 *     is no next. The load brings those rows only once.
 */
public record RestoredTag(
    @Tag(1) String name,
    @Tag(2) List<String> relations,
    @Tag(3) List<String> continued,
    @Tag(4) Optional<SimulationRecord> simulation,
    @Tag(5) Tagging tagging) {
  public String nameInLoad(String relation) {
    return DatasetName.ofTag(relation, name);
  }
}
