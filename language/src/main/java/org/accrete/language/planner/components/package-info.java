/**
 * Label propagation over symmetric links, planned as a search for connected components. Start at
 * {@link Recognition}.
 */
package org.accrete.language.planner.components;
