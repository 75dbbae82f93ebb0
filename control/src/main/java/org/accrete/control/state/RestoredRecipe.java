package org.accrete.control.state;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * A recipe from a backup, which waits for its load's commit. Its versions are still the backup's.
 *
 * @param formerDataset the name that the data set had
 * @param relations those that have this recipe
 * @param outdatedInputs the data set's own relations that had changed since the recipe read them
 */
@Tag(22)
public record RestoredRecipe(
    @Tag(1) long load,
    @Tag(2) String formerDataset,
    @Tag(3) List<String> relations,
    @Tag(4) List<String> outdatedInputs,
    @Tag(5) Recipe recipe)
    implements CatalogueEntry {
  @Override
  public EntryKey key() {
    return new EntryKey(EntryKind.RESTORED_RECIPE, load, Long.toString(recipe.version()));
  }
}
