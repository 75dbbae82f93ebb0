/** Turns a checked program into stages. Start at {@link org.accrete.language.planner.Planner}. */
package org.accrete.language.planner;
