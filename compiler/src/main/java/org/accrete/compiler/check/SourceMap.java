package org.accrete.compiler.check;

import java.util.IdentityHashMap;
import java.util.Objects;
import org.accrete.compiler.syntax.SourceSpan;

/** Where each checked term and literal was written. Equal terms in two places are told apart. */
final class SourceMap {
  private final IdentityHashMap<Object, SourceSpan> spans = new IdentityHashMap<>();

  <T> T note(T part, SourceSpan span) {
    spans.put(part, span);
    return part;
  }

  SourceSpan of(Object part) {
    return Objects.requireNonNull(spans.get(part));
  }
}
