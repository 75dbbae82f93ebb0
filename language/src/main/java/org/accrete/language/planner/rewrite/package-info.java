/** Cheaper clauses for the same answer, where the shape of the rules allows them. */
package org.accrete.language.planner.rewrite;
