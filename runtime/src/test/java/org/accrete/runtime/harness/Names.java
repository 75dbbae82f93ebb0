package org.accrete.runtime.harness;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Expression;
import org.accrete.runtime.expression.ExpressionEvaluator;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.Rewind;

/**
 * What transcripts call things. Nodes are A, B, C; partitions are a, b, c. A vertex such as {@code
 * b2} is a number that hashes to partition b, and comes second in the elimination order.
 */
final class Names {
  private static final long FIRST_NAMED = 1_000_000;
  private static final int RANK_BITS = 5;

  private final int partitions;
  private final Map<Long, String> vertices = new HashMap<>();

  Names(int partitions) {
    this.partitions = partitions;
  }

  static NodeId node(int number) {
    return new NodeId(Character.toString('A' + number));
  }

  static String partition(int number) {
    return Character.toString('a' + number);
  }

  /** As ATTEMPT.TICK. */
  static String generation(int generation) {
    if (generation == Rewind.NOTHING || generation == Generation.EVERYTHING) {
      return generation == Rewind.NOTHING ? "nothing" : "everything";
    }
    int attempt = 0;
    while (Generation.first(attempt + 1) <= generation) {
      attempt++;
    }
    return attempt + "." + (generation - Generation.first(attempt) + 1);
  }

  static int parseGeneration(String name) {
    String[] parts = name.split("\\.", -1);
    return Generation.first(Integer.parseInt(parts[0])) + Integer.parseInt(parts[1]) - 1;
  }

  int partitionOf(long vertex) {
    return Hashing.partition(Hashing.extend(Hashing.SEED, vertex), partitions);
  }

  /** A vertex's number. Digits alone stand for themselves. */
  long parse(String name) {
    if (Character.isDigit(name.charAt(0))) {
      return Long.parseLong(name);
    }
    int partition = name.charAt(0) - 'a';
    int place = Integer.parseInt(name.substring(1));
    if (partition >= partitions || place >= 1 << RANK_BITS) {
      throw new IllegalArgumentException("there can be no vertex " + name);
    }
    long vertex = FIRST_NAMED;
    while (partitionOf(vertex) != partition || placeOf(vertex) != place) {
      vertex++;
    }
    vertices.put(vertex, name);
    return vertex;
  }

  String print(long value) {
    return vertices.getOrDefault(value, Long.toString(value));
  }

  String print(long[][] columns, int width, int row) {
    return IntStream.range(0, width)
        .mapToObj(column -> print(columns[column][row]))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static long placeOf(long vertex) {
    Expression rank = EliminationOrder.rank(new Expression.Register(0, Type.NUMBER));
    long[] result = new long[1];
    ExpressionEvaluator.of(rank, new SymbolDictionary(), 1)
        .evaluate(new long[][] {{vertex}}, 1, result, new byte[1]);
    return result[0] >>> (Long.SIZE - RANK_BITS);
  }
}
