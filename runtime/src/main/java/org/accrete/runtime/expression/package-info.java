/**
 * Evaluates a plan's expressions a column at a time, as docs/reference/language.md defines them.
 * Start at {@link ExpressionEvaluator}.
 */
package org.accrete.runtime.expression;
