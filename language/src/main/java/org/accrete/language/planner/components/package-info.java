/**
 * Label propagation over symmetric links, planned as a search for connected components. Start at
 * {@link Components}.
 */
package org.accrete.language.planner.components;
