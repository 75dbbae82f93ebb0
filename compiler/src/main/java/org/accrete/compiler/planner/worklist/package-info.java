/**
 * Which relations are needed, which are finished, and which can be derived next. Start at {@link
 * Worklist}.
 */
package org.accrete.compiler.planner.worklist;
