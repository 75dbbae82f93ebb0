package org.accrete.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number under which {@link StoredCodec} stores a record's component, a sealed interface's case
 * or an enum's constant. Numbers start at 1, and are never changed or used again.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  int value();

  /**
   * Whether the component has no schema, because it means something only to the build that wrote
   * it. Another build reads it as an arbitrary value of its type, and must discard it.
   */
  boolean buildSpecific() default false;
}
