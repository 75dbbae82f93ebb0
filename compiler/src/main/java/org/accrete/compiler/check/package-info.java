/**
 * Statements to a checked program. Each clause is split into alternatives, flattened, grounded and
 * typed; then the rules are stratified, and each recursion is shown to be monotone. Start at {@link
 * Checker}.
 */
package org.accrete.compiler.check;
