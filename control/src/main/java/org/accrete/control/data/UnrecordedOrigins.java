package org.accrete.control.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RecipeEntry;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.FieldPattern;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;

/**
 * Works out, once, the origins that a folder or a backup of format 6 or earlier lacks. Where the
 * evidence disagrees, the origin says so, and nothing deletes rows of that relation.
 */
record UnrecordedOrigins(Catalogue state, DatasetEntry dataset) {
  private static final int STARS = 4;

  /** The columns that those releases gave a simulation's relations. */
  private static final Map<String, String> COLUMNS =
      Map.of(
          "header", "snapshot name value",
          "star", "particle snapshot mass",
          "catalogue", "halo snapshot particles mass host",
          "position", "halo x y z",
          "velocity", "halo vmax",
          "stellar", "halo mass",
          "Group", "host snapshot number");

  private static final String FIELD_COLUMNS =
      "(host|halo|particle snapshot)( x y z| value|( value\\d+){1,64})";

  /** The origin that a recipe or the simulation's record shows, if either does. */
  Optional<RowOrigin> of(StoredRelation relation) {
    Optional<RecipeEntry> saved = state.find(RecipeEntry.class, relation.created());
    return saved
        .filter(entry -> !entry.recipe().request().program().isEmpty())
        .map(entry -> ofSaved(relation, entry))
        .or(() -> dataset.simulation().flatMap(run -> ofSimulated(relation, run)))
        .or(() -> saved.map(_ -> RowOrigin.PERHAPS_SAVED));
  }

  /** Its origin once the owner has said that the data set, perhaps a saved copy, holds the run. */
  RowOrigin onceStated(StoredRelation relation) {
    boolean isSaved = relation.origin() == RowOrigin.SAVED;
    return ofSimulated(relation, dataset.simulation().orElseThrow())
        .filter(origin ->
            !relation.origin().followsSimulation() && (origin.losesSnapshots() || !isSaved))
        .orElse(relation.origin());
  }

  /** Only a restore leaves a recipe with no request id, and it made the two versions equal. */
  private static RowOrigin ofSaved(StoredRelation relation, RecipeEntry entry) {
    if (relation.version() > relation.created()) {
      return RowOrigin.SAVED_AND_LOADED;
    }
    return entry.recipe().request().requestId().isEmpty() && entry.baseline().equals(Baseline.NONE)
        ? RowOrigin.SAVED_AND_PERHAPS_LOADED
        : RowOrigin.SAVED;
  }

  /**
   * A relation is probably the run's if it has the name and the columns that the run gives, came in
   * the run's own commits, and has exactly as many rows as the record counts. A user's corrected
   * copy has all of those too, once a restore or a drop of snapshots has committed it with the run.
   */
  private Optional<RowOrigin> ofSimulated(StoredRelation relation, SimulationRecord run) {
    if (run.describes(relation.name())) {
      return Optional.of(RowOrigin.SIMULATED);
    } else if (!couldGive(run, relation)) {
      return Optional.empty();
    }
    long rows = state.rows(relation);
    boolean cameWithRun = cameWithRun(relation, run);
    boolean isCounted = hasCountedRows(relation.name(), rows, run);
    if (rows == 0) {
      return Optional.of(RowOrigin.SIMULATED);
    } else if (cameWithRun && isCounted) {
      return Optional.of(RowOrigin.PROBABLY_SIMULATED);
    }
    // A user's append hides both the commits and the count.
    boolean hasGrown = relation.version() > relation.created();
    return Optional.of(RowOrigin.PERHAPS_SIMULATED)
        .filter(_ -> cameWithRun || isCounted || hasGrown);
  }

  private boolean couldGive(SimulationRecord run, StoredRelation relation) {
    String name = relation.name();
    if (!String.join(" ", relation.schema().columns())
        .matches(COLUMNS.getOrDefault(name, FIELD_COLUMNS))) {
      return false;
    }
    return switch (name) {
      case "header", "star" -> true;
      case "catalogue", "position" -> run.snapshots().stream().anyMatch(each -> each.haloes() >= 0);
      case "velocity" -> run.subhaloes() || state.rows(relation) == 0;
      case "stellar" -> !run.code().equals("SWIFT") || state.rows(relation) == 0;
      case FieldPattern.GROUPS -> !run.fields().isEmpty();
      default ->
          !relation.schema().types().contains(Type.SYMBOL)
              && run.fields().stream().anyMatch(each -> FieldPattern.parse(each).chooses(name));
    };
  }

  private boolean cameWithRun(StoredRelation relation, SimulationRecord run) {
    return dataset.relations().stream()
        .filter(each -> run.describes(each.name()))
        .anyMatch(own ->
            relation.version() == own.version()
                || (relation.created() == own.created() && relation.version() < own.version()));
  }

  private boolean hasCountedRows(String name, long rows, SimulationRecord run) {
    List<SnapshotHeader> snapshots = run.snapshots();
    if (snapshots.stream().anyMatch(each -> each.particles().isEmpty())) {
      return true;
    }
    long stars = sum(snapshots, each -> run.rowsOf(FieldPattern.PARTICLES + STARS, each));
    String table = FieldPattern.tableOf(name);
    return switch (name) {
      case "header" -> rows >= snapshots.size();
      // AREPO's wind cells are left out.
      case "star" -> run.code().equals("AREPO") ? rows <= stars : rows == stars;
      case "stellar" ->
          rows == sum(snapshots, each -> each.particlesOfType(STARS) > 0 ? each.haloes() : 0);
      case "catalogue", "position", "velocity" -> rows == sum(snapshots, SnapshotHeader::haloes);
      default ->
          table.equals(FieldPattern.GROUPS)
              ? dataset.find(table).filter(groups -> state.rows(groups) == rows).isPresent()
              : rows == sum(snapshots, each -> run.rowsOf(table, each));
    };
  }

  private static long sum(List<SnapshotHeader> snapshots, ToLongFunction<SnapshotHeader> count) {
    return snapshots.stream().mapToLong(count).sum();
  }
}
