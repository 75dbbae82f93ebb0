package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Recipe;
import org.accrete.core.wire.Tag;

/**
 * The data set that a query is to be saved in, as it was when the query was accepted.
 *
 * @param created the version with which the data set began, if it existed
 * @param replaced the version of each relation that the query is to replace
 * @param inputs the stored relations that the query reads
 * @param isKnown false if the query saves nothing, or was stored in format 3 or earlier
 * @param refreshed present if the query is a step of a refresh, which then saves its outputs
 */
public record SaveTarget(
    @Tag(1) Optional<Long> created,
    @Tag(2) Map<String, Long> replaced,
    @Tag(3) List<Recipe.Input> inputs,
    @Tag(4) boolean isKnown,
    @Tag(5) Optional<Baseline> refreshed) {
  public static final SaveTarget NONE =
      new SaveTarget(Optional.empty(), Map.of(), List.of(), false, Optional.empty());

  public SaveTarget reading(List<Recipe.Input> read) {
    return new SaveTarget(created, replaced, read, isKnown, refreshed);
  }
}
