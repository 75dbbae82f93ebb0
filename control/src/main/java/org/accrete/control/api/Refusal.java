package org.accrete.control.api;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.wire.Tag;

/** Why a request was not done. The message is for the user. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** What the client should do about it. */
  public enum Kind {
    /** The usage, the program or the input is wrong. */
    @Tag(1)
    BAD_REQUEST,
    /** No such data set, query, load or node. */
    @Tag(2)
    NOT_FOUND,
    /** The token is missing or no good. */
    @Tag(3)
    UNAUTHENTICATED,
    /** It belongs to another analyst. */
    @Tag(4)
    FORBIDDEN,
    /** The nodes' copies of an input may differ: load it again, comparing every byte. */
    @Tag(5)
    CONFLICT,
    /** The operation failed, and repeating it as it is will not help. */
    @Tag(6)
    FAILED,
    /** No answer now. The request may or may not have taken effect: repeat it. */
    @Tag(7)
    UNAVAILABLE,
    /** As {@code UNAVAILABLE}, about a query that was running when this node last heard. */
    @Tag(8)
    STALLED,
    /** The change would destroy something, and names no version. */
    @Tag(9)
    PRECONDITION_REQUIRED,
    /** Its target has changed since the version that it names. */
    @Tag(10)
    PRECONDITION_FAILED,
    /** An earlier copy of the request may have taken effect, and its outcome is no longer kept. */
    @Tag(11)
    GONE;

    public boolean isWorthRepeating() {
      return this == UNAVAILABLE || this == STALLED;
    }
  }

  private final Kind kind;

  public Refusal(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public static Refusal badRequest(String message) {
    return new Refusal(Kind.BAD_REQUEST, message);
  }

  public static Refusal notFound(String message) {
    return new Refusal(Kind.NOT_FOUND, message);
  }

  public static Refusal failed(String message) {
    return new Refusal(Kind.FAILED, message);
  }

  public static Refusal gone(String message) {
    return new Refusal(Kind.GONE, message);
  }

  public static Refusal unavailable(String message) {
    return new Refusal(Kind.UNAVAILABLE, message);
  }

  /**
   * The refusal that a future failed with. Any other failure counts as {@code FAILED}, unless
   * another node may have the room, or the sound disk, that this one lacks.
   */
  public static Refusal of(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return of(cause);
    }
    return failure instanceof Refusal refusal
        ? refusal
        : new Refusal(
            isForLocalDisk(failure) ? Kind.UNAVAILABLE : Kind.FAILED,
            Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
  }

  private static boolean isForLocalDisk(Throwable failure) {
    return MemoryExhausted.isForDisk(failure)
        || failure instanceof CorruptSpill
        || failure instanceof CorruptBlock;
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
