package org.accrete.language.check;

import java.util.IdentityHashMap;
import java.util.Objects;
import org.accrete.language.syntax.Span;

/** Where each checked term and literal was written. Equal terms in two places are told apart. */
final class Places {
  private final IdentityHashMap<Object, Span> spans = new IdentityHashMap<>();

  <T> T note(T part, Span span) {
    spans.put(part, span);
    return part;
  }

  Span of(Object part) {
    return Objects.requireNonNull(spans.get(part));
  }
}
