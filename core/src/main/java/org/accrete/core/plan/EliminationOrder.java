package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/**
 * The order in which the components operator eliminates vertices: by a hash, as an unsigned number.
 * A vertex's parent always comes later. Ordered by id, a path with rising ids would make a tree as
 * deep as itself; in a random order every tree is shallow.
 */
public final class EliminationOrder {
  /** Makes the order independent of the hash that chooses a vertex's partition. */
  private static final long SALT = 0x13198A2E03707344L;

  private static final long SALTED = Hashing.extend(Hashing.SEED, SALT);

  private final long portableBits;
  private final SymbolDictionary symbols;

  public EliminationOrder(Type type, SymbolDictionary symbols) {
    portableBits = type.portableBits();
    this.symbols = symbols;
  }

  /** The hash by which the vertex is ordered. */
  public static Expression rank(Expression vertex) {
    return new Expression.Hash(List.of(new Expression.Constant(SALT, Type.NUMBER), vertex));
  }

  /** A test that the left vertex is the right one, or is eliminated before it. */
  public static Expression isNoLater(Expression left, Expression right) {
    Expression signBit = new Expression.Constant(Long.MIN_VALUE, Type.NUMBER);
    Expression leftRank = apply(ScalarOperator.BIT_XOR, rank(left), signBit);
    Expression rightRank = apply(ScalarOperator.BIT_XOR, rank(right), signBit);
    Expression byValue =
        apply(
            ScalarOperator.BIT_AND,
            apply(ScalarOperator.EQUAL, leftRank, rightRank),
            apply(ScalarOperator.LESS_OR_EQUAL, left, right));
    return apply(ScalarOperator.BIT_OR, apply(ScalarOperator.LESS, leftRank, rightRank), byValue);
  }

  private static Expression apply(ScalarOperator operator, Expression left, Expression right) {
    return new Expression.Apply(operator, List.of(left, right), Type.NUMBER);
  }

  /** Whichever of two vertices is eliminated later. */
  public long later(long left, long right) {
    long leftRank = Hashing.extend(SALTED, left & portableBits);
    long rightRank = Hashing.extend(SALTED, right & portableBits);
    if (leftRank == rightRank) {
      // Only symbols can differ and have the same hash.
      return left == right || symbols.compare(left, right) > 0 ? left : right;
    }
    return Long.compareUnsigned(leftRank, rightRank) > 0 ? left : right;
  }
}
