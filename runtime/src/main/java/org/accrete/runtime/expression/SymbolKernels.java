package org.accrete.runtime.expression;

import com.google.re2j.Pattern;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.MatchPatterns;

/** The operators on symbols, which are strings of bytes. */
final class SymbolKernels {
  /** A recursion can double a symbol at each step, and would fill any heap within forty. */
  private static final int LONGEST_SYMBOL_BYTES = 1 << 20;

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
    if ((long) start.length + end.length > LONGEST_SYMBOL_BYTES) {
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

  long contains(long partSymbol, long wholeSymbol) {
    byte[] part = symbols.bytes(partSymbol);
    byte[] whole = symbols.bytes(wholeSymbol);
    for (int start = 0; start + part.length <= whole.length; start++) {
      if (Arrays.equals(part, 0, part.length, whole, start, start + part.length)) {
        return 1;
      }
    }
    return 0;
  }

  long match(long patternSymbol, long text, int row, RowErrors errors) {
    if (patterns.size() > CACHED_PATTERNS) {
      patterns.clear();
    }
    Optional<Pattern> pattern = patterns.computeIfAbsent(patternSymbol, this::compile);
    if (pattern.isEmpty()) {
      return errors.raise(row, EvaluationError.Kind.BAD_ARGUMENT);
    }
    return pattern.get().matches(symbols.text(text)) ? 1 : 0;
  }

  private Optional<Pattern> compile(long symbol) {
    try {
      return Optional.of(MatchPatterns.compile(symbols.text(symbol)));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
