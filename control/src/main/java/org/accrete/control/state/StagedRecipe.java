package org.accrete.control.state;

import org.accrete.control.api.RestoredRecipe;
import org.accrete.core.wire.Tag;

/** A recipe from a backup, which waits for its load's commit. */
@Tag(22)
public record StagedRecipe(@Tag(1) RestoredRecipe restored) implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return new EntryKey(
        EntryKind.RESTORED_RECIPE, restored.load(), Long.toString(restored.recipe().version()));
  }
}
