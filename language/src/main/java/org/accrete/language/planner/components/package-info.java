/** Label propagation over symmetric links, planned as a search for connected components. */
package org.accrete.language.planner.components;
