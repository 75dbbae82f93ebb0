package org.accrete.control.api;

import java.util.Optional;

/**
 * The version on which a client decided on a change, as in HTTP's header of this name. Versions
 * never repeat, so a change that names one acts at most once, however late a copy of it comes.
 *
 * @param isRequired false only for a call that the process makes itself
 */
public record IfMatch(Optional<Long> version, boolean isRequired) {
  public static final IfMatch MISSING = new IfMatch(Optional.empty(), true);
  public static final IfMatch NOT_REQUIRED = new IfMatch(Optional.empty(), false);

  public static IfMatch of(long version) {
    return new IfMatch(Optional.of(version), true);
  }

  /** Refuses a change of {@code target} that names no version, which {@code path} would give. */
  public void require(String target, String path) {
    if (isRequired && version.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.PRECONDITION_REQUIRED,
          ("a change of %s must name the version that it was decided on, so that a late copy cannot"
                  + " undo newer work; read it with GET /api/v1/%s, and send it as If-Match")
              .formatted(target, path));
    }
  }

  /**
   * Refuses if the target has changed since the version. A relation is named by a version of its
   * data set, so the changes of other relations do not count.
   *
   * @param changed the version at which the target last changed
   * @param current the latest version of what holds it
   */
  public void check(String target, long changed, long current) {
    if (version.filter(given -> given < changed || given > current).isPresent()) {
      throw failure(target);
    }
  }

  public Refusal failure(String target) {
    return new Refusal(
        Refusal.Kind.PRECONDITION_FAILED,
        ("%s is no longer as it was at version %d, on which this change was decided; look at it,"
                + " and ask again if you still want the change")
            .formatted(target, version.orElseThrow()));
  }
}
