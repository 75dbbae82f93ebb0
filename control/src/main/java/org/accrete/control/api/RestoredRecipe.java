package org.accrete.control.api;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * A recipe from a backup, for the load that restores it. Its versions are still the backup's.
 *
 * @param formerDataset the name that the data set had
 * @param relations those that have this recipe
 * @param outdatedInputs the data set's own relations that had changed since the recipe read them
 */
public record RestoredRecipe(
    @Tag(1) long load,
    @Tag(2) String formerDataset,
    @Tag(3) List<String> relations,
    @Tag(4) List<String> outdatedInputs,
    @Tag(5) Recipe recipe) {}
