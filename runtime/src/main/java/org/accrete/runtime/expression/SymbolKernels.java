package org.accrete.runtime.expression;

import com.google.re2j.Pattern;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.MatchPatterns;

/** The operators on symbols, which are strings of bytes. */
final class SymbolKernels {

  /** When the cache is full it is emptied. */
  private static final int CACHED_PATTERNS = 64;

  private final SymbolDictionary symbols;
  private final long empty;
  private final Map<Long, Optional<Pattern>> patterns = new HashMap<>();

  SymbolKernels(SymbolDictionary symbols) {
    this.symbols = symbols;
    this.empty = symbols.intern("");
  }

  long concatenate(long left, long right, int row, RowErrors errors) {
    byte[] start = symbols.bytes(left);
    byte[] end = symbols.bytes(right);
    if ((long) start.length + end.length > RowBlock.MAX_SYMBOL_BYTES) {
      errors.raise(row, EvaluationError.Kind.SYMBOL_TOO_LONG);
      return empty;
    }
    byte[] both = Arrays.copyOf(start, start.length + end.length);
    System.arraycopy(end, 0, both, start.length, end.length);
    return symbols.intern(both);
  }

  long substring(long symbol, long start, long length) {
    byte[] bytes = symbols.bytes(symbol);
    if (start < 0 || start > bytes.length) {
      return empty;
    }
    long end = length < 0 || length > bytes.length - start ? bytes.length : start + length;
    return symbols.intern(Arrays.copyOfRange(bytes, (int) start, (int) end));
  }

  /** Knuth, Morris and Pratt's search, whose time is linear in the two lengths. */
  long contains(long partSymbol, long wholeSymbol) {
    byte[] part = symbols.bytes(partSymbol);
    byte[] whole = symbols.bytes(wholeSymbol);
    if (part.length > whole.length) {
      return 0;
    }
    // For each length of a prefix of the part, the longest shorter prefix that ends it.
    int[] border = new int[part.length + 1];
    for (int length = 1; length < part.length; length++) {
      border[length + 1] = extend(part, border, border[length], part[length]);
    }
    int matched = 0;
    for (int at = 0; at < whole.length && matched < part.length; at++) {
      matched = extend(part, border, matched, whole[at]);
    }
    return matched == part.length ? 1 : 0;
  }

  private static int extend(byte[] part, int[] border, int matched, byte next) {
    int length = matched;
    while (length > 0 && part[length] != next) {
      length = border[length];
    }
    return part[length] == next ? length + 1 : 0;
  }

  /** At least as many as the automaton has of whatever pattern the expression gives. */
  static int statesOf(Expression pattern) {
    try {
      return pattern instanceof Expression.Text(String text)
          ? MatchPatterns.compile(text).programSize()
          : MatchPatterns.MOST_STATES;
    } catch (IllegalArgumentException _) {
      return 0;
    }
  }

  long match(long patternSymbol, long text, int row, RowErrors errors) {
    if (patterns.size() > CACHED_PATTERNS) {
      patterns.clear();
    }
    Optional<Pattern> pattern = patterns.computeIfAbsent(patternSymbol, this::compile);
    if (pattern.isEmpty()) {
      return errors.raise(row, EvaluationError.Kind.BAD_ARGUMENT);
    }
    if (!MatchPatterns.mayMatch(pattern.get(), symbols.length(text))) {
      return errors.raise(row, EvaluationError.Kind.MATCH_TOO_COSTLY);
    }
    return pattern.get().matches(Values.withEveryByte(symbols.bytes(text))) ? 1 : 0;
  }

  private Optional<Pattern> compile(long symbol) {
    try {
      return Optional.of(MatchPatterns.compile(Values.withEveryByte(symbols.bytes(symbol))));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
