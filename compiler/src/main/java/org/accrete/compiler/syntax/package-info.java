/**
 * Text to statements, by recursive descent. Nesting is bounded here, so that no later pass can be
 * made to overflow its stack. Start at {@link Parser}.
 */
package org.accrete.compiler.syntax;
