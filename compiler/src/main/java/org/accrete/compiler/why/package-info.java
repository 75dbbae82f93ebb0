/**
 * Explains why a fact is in a query's answer, or is not, by ordinary queries over a rewritten
 * program. Start at {@link org.accrete.compiler.why.WhyQuestion}.
 */
package org.accrete.compiler.why;
