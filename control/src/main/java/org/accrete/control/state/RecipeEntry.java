package org.accrete.control.state;

import org.accrete.control.api.Recipe;
import org.accrete.core.wire.Tag;

/**
 * A save's recipe. It is an entry of its own because a program and its facts may take megabytes,
 * and a {@link DatasetEntry} is logged whole at every append.
 */
@Tag(20)
public record RecipeEntry(@Tag(1) Recipe recipe, @Tag(2) Baseline baseline)
    implements CatalogueEntry {
  public RecipeEntry(Recipe recipe) {
    this(recipe, Baseline.NONE);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.RECIPE, recipe.version());
  }
}
