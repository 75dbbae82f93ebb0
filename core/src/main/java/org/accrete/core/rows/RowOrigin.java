package org.accrete.core.rows;

import java.util.Optional;
import org.accrete.core.wire.Tag;

/**
 * Where the rows of a stored relation came from. This alone decides what may delete them: a refresh
 * replaces only what is {@link #SAVED}, and a change of snapshots only what {@link
 * #losesSnapshots}.
 */
public enum RowOrigin {
  /** All were loaded, and not from a simulation's snapshots. */
  @Tag(1)
  LOADED,
  /** All are from a simulation's snapshots. */
  @Tag(2)
  SIMULATED,
  /** A query derived them all. */
  @Tag(3)
  SAVED,
  /** Some are from a simulation's snapshots, and others were appended. */
  @Tag(4)
  SIMULATED_AND_LOADED,
  /** A query derived some, and others were appended. */
  @Tag(5)
  SAVED_AND_LOADED,
  /** An earlier release stored them, under a name and with columns that the simulation gives. */
  @Tag(6)
  PERHAPS_SIMULATED,
  /** A release that kept no recipes stored them, by a save or by a clustered load. */
  @Tag(7)
  PERHAPS_SAVED,
  /** A query saved the relation, and an earlier release's backup does not say if it then grew. */
  @Tag(8)
  SAVED_AND_PERHAPS_LOADED,
  /** An earlier release stored them, and its folder or backup says nothing of them. */
  @Tag(9)
  UNRECORDED,
  /** All that an earlier release's folder or backup shows of them fits the simulation. */
  @Tag(10)
  PROBABLY_SIMULATED,
  /** The same as {@link #UNRECORDED}. Nothing gives this origin now, but folders may have it. */
  @Tag(11)
  PERHAPS_STALE;

  /** Whether the relation loses the rows of snapshots that are dropped or replaced. */
  public boolean losesSnapshots() {
    return this == SIMULATED || this == PROBABLY_SIMULATED;
  }

  /** Whether the relation gains the rows of further snapshots. */
  public boolean followsSimulation() {
    return losesSnapshots() || this == SIMULATED_AND_LOADED || this == PERHAPS_SIMULATED;
  }

  /** Whether a release that kept no recipes may have saved the relation. */
  public boolean mayBeUnrecordedSave() {
    return this == PERHAPS_SAVED || this == UNRECORDED || this == PERHAPS_STALE;
  }

  /** The origin once rows that are not a simulation's have been appended. */
  public RowOrigin afterAppend(boolean hadRows) {
    return switch (this) {
      case SIMULATED, PROBABLY_SIMULATED -> hadRows ? SIMULATED_AND_LOADED : LOADED;
      case SAVED, SAVED_AND_PERHAPS_LOADED -> SAVED_AND_LOADED;
      case PERHAPS_SAVED -> UNRECORDED;
      case LOADED,
          SIMULATED_AND_LOADED,
          SAVED_AND_LOADED,
          PERHAPS_SIMULATED,
          UNRECORDED,
          PERHAPS_STALE ->
          this;
    };
  }

  /** Why a refresh must not replace a relation that has a recipe, if it must not. */
  public Optional<String> lossOnRenewal(String relation) {
    return switch (this) {
      case SAVED, PERHAPS_SAVED -> Optional.empty();
      case SAVED_AND_PERHAPS_LOADED ->
          Optional.of(
              "an earlier release's backup does not say whether rows were appended to " + relation);
      default -> Optional.of("that would delete the rows that were appended to " + relation);
    };
  }
}
