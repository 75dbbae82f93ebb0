package org.accrete.core.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;

/**
 * A relation that grows while its stage runs. A relation that is needed under two routes is two
 * stores, and each derived row is emitted to both.
 *
 * @param name what errors and progress call it
 * @param types of the rows emitted to it; a {@link Merge#COUNT} store's last column is read and
 *     sealed as a number
 * @param route never by a last column that is merged
 * @param lookups the column lists by which {@link Step.ProbeStore} may search it; never a merged
 *     column
 * @param seal what becomes of it when the stage ends; if absent it is dropped
 * @param countdown present if that is its merge
 */
public record Store(
    String name,
    List<Type> types,
    Merge merge,
    Route route,
    List<List<Integer>> lookups,
    Optional<Seal> seal,
    Optional<Countdown> countdown) {

  /** For any merge but a countdown. */
  public Store(
      String name,
      List<Type> types,
      Merge merge,
      Route route,
      List<List<Integer>> lookups,
      Optional<Seal> seal) {
    this(name, types, merge, route, lookups, seal, Optional.empty());
  }

  /** What happens when a row arrives. */
  public enum Merge {
    /** It is kept if it is new. New rows fire in order of arrival. */
    SET,
    /** Its last column replaces a greater one with the same key. The least fire first. */
    MIN,
    /** Its last column replaces a lesser one with the same key. The greatest fire first. */
    MAX,
    /** Its last column is a witness, and the key's value is how many distinct ones it has. */
    COUNT,
    /**
     * Its last two columns are a slice and how far that has counted. The key's value is the sum of
     * each slice's greatest count.
     */
    TOTAL,
    /**
     * It links two vertices. A key keeps the value that comes last in the {@link EliminationOrder}.
     * The store does not fire those facts, but each pair of values that met under one key, the
     * earlier one first. So what it holds and what it fires connect all that its rows did.
     */
    LINK,
    /**
     * A key keeps the first number that it is given, and fires once. Any other number is paired
     * with that one, in either order, and the pair is merged into the plan's next store, in the
     * same partition.
     */
    FIRST,
    /** It is appended, and repeats are removed at sealing. Cannot be fired or probed. */
    COLLECT,
    /** It counts towards its group, whose result fires once. See {@link Countdown}. */
    COUNTDOWN;

    /** How the facts that such a store holds merge with older ones. */
    public Merge ofFacts() {
      return this == COUNT || this == TOTAL ? MAX : this == COUNTDOWN ? SET : this;
    }
  }

  /** Whether its table may be one part instead of following the route, if the rows are few. */
  public boolean mayBeGathered() {
    return route instanceof Route.Hashed
        && !readTypes().contains(Type.SYMBOL)
        && seal.filter(Seal::onlyMerges)
            .filter(each -> each.role() instanceof Seal.Output output && output.isLast())
            .isPresent();
  }

  public boolean isSealedBy(Seal.Method method) {
    return seal.isPresent() && seal.get().method() == method;
  }

  /** The types of the table that it becomes. */
  public List<Type> sealedTypes() {
    if (isSealedBy(Seal.Method.BESIDE_INDEX)) {
      return Stream.concat(types.stream(), Stream.of(Type.NUMBER)).toList();
    }
    return seal.flatMap(each -> each.reduction().map(reduction -> reduction.reducedTypes(types)))
        .orElse(readTypes());
  }

  /** The types of the rows that firing, probing and sealing read. */
  public List<Type> readTypes() {
    if (countdown.isPresent()) {
      return countdown.get().resultTypes(types);
    } else if (merge == Merge.TOTAL) {
      return types.subList(0, types.size() - 1);
    } else if (merge != Merge.COUNT) {
      return types;
    }
    Type[] read = types.toArray(Type[]::new);
    read[read.length - 1] = Type.NUMBER;
    return List.of(read);
  }
}
