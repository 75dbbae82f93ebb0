/**
 * What is known about finished relations, and the indexes by which they can be probed. Start at
 * {@link RelationStats}.
 */
package org.accrete.compiler.planner.statistics;
