/**
 * Label propagation over symmetric links, planned as a search for connected components. Start at
 * {@link ComponentsMatcher}.
 */
package org.accrete.compiler.planner.components;
