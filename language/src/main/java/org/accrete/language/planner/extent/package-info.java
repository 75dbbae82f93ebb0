/**
 * What is known about finished relations, and the indexes by which they can be probed. Start at
 * {@link Extent}.
 */
package org.accrete.language.planner.extent;
