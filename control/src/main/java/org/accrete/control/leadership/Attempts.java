package org.accrete.control.leadership;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.accrete.control.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a defect that one request, query, refresh or rewrite meets from ending the leader. A client
 * would carry it to the next leader, and a stored cause would end every one.
 *
 * <p>Invariant: an attempt that throws anything but a {@link Refusal} leaves the working state as
 * it was, except for the numbers that were issued. No commit can begin in between, since attempts
 * and commits share a thread. A refusal is an outcome, so what was edited before it stays.
 */
public final class Attempts {
  public static final String STEP_REFUSED = "a step of the leader's own was refused: ";

  private static final int LOGGED_FRAMES = 30;

  private final Consumer<String> log;
  private final Runnable endTerm;

  /** Of the innermost attempt, oldest first. */
  private @Nullable Deque<Runnable> undoLog;

  Attempts(Consumer<String> log, Runnable endTerm) {
    this.log = log;
    this.endTerm = endTerm;
  }

  /** Returns what the action does. A defect is undone, and thrown as a final refusal. */
  public <T> T call(Supplier<T> action) {
    Deque<Runnable> outer = undoLog;
    Deque<Runnable> own = new ArrayDeque<>(0);
    undoLog = own;
    try {
      return action.get();
    } catch (Refusal refusal) {
      throw refusal;
    } catch (RuntimeException | StackOverflowError defect) {
      while (!own.isEmpty()) {
        own.removeLast().run();
      }
      log.accept(
          "internal error: %s at %s"
              .formatted(
                  defect, Arrays.stream(defect.getStackTrace()).limit(LOGGED_FRAMES).toList()));
      throw Refusal.failed("internal error on the leader, described in its log: " + defect);
    } finally {
      undoLog = outer;
      own.forEach(this::onUndo);
    }
  }

  /**
   * Takes one step of an item. If that is refused or undone, {@code fail} is told why. No client
   * need ever hear of it, so it is logged too.
   */
  public void run(Runnable step, Consumer<String> fail) {
    try {
      var _ =
          call(() -> {
            step.run();
            return true;
          });
    } catch (Refusal refusal) {
      log.accept(STEP_REFUSED + refusal.getMessage());
      fail.accept(refusal.getMessage());
    }
  }

  /** Whether a defect that is thrown now would fail only one item. */
  public boolean isUnderWay() {
    return undoLog != null;
  }

  /** For a change in the leader's memory that must agree with the catalogue. */
  public void onUndo(Runnable undo) {
    if (undoLog != null) {
      undoLog.add(undo);
    }
  }

  /**
   * Makes a change that serves every item, and so is never undone. A defect in it ends the term.
   */
  public void forAllItems(Runnable change) {
    Deque<Runnable> outer = undoLog;
    undoLog = null;
    try {
      change.run();
    } catch (RuntimeException | StackOverflowError defect) {
      endTerm.run();
      throw defect;
    } finally {
      undoLog = outer;
    }
  }
}
