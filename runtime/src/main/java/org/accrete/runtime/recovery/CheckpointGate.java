package org.accrete.runtime.recovery;

/**
 * Whether a partition may begin a checkpoint. There are three reasons why not, and each is given
 * and lifted independently of the others.
 */
final class CheckpointGate {
  /** The partition is cheaper to recompute than to save. */
  private boolean disabled;

  /** Sealing will get the same rows onto a second disk sooner than a full checkpoint would. */
  private boolean onlyChanges;

  /** A backup has just refused, or the stage is about to end. */
  private long notBeforeNanos;

  CheckpointGate(long nowNanos) {
    notBeforeNanos = nowNanos;
  }

  boolean allows(boolean isFull, long nowNanos) {
    return !disabled && !(isFull && onlyChanges) && nowNanos - notBeforeNanos >= 0;
  }

  boolean allowsFullLater() {
    return !disabled && !onlyChanges;
  }

  boolean isDisabled() {
    return disabled;
  }

  void setDisabled(boolean isDisabled) {
    disabled = isDisabled;
  }

  void allowOnlyChanges() {
    onlyChanges = true;
  }

  void allowFull() {
    onlyChanges = false;
  }

  void postponeUntil(long nanos) {
    if (nanos - notBeforeNanos > 0) {
      notBeforeNanos = nanos;
    }
  }

  /** Undoes {@link #postponeUntil} and {@link #allowOnlyChanges}. */
  void resume(long nowNanos) {
    onlyChanges = false;
    notBeforeNanos = nowNanos;
  }
}
