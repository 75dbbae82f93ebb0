/**
 * Tells from statistics whether a question's projection has merged rows. Start with {@link
 * org.accrete.compiler.planner.notes.MergedRows}.
 */
package org.accrete.compiler.planner.notes;
