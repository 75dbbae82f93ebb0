/**
 * What a program means: a naive evaluator that is short enough to be checked by reading. It takes
 * the compiler's checked program, and shares no evaluation code with the engine. Start at {@link
 * ReferenceEvaluator}.
 */
package org.accrete.verification.reference;
