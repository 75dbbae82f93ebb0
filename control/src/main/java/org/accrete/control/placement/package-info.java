/**
 * Which nodes hold which partitions, as pure functions of the members and the last placement. Start
 * at {@link Placement}.
 */
package org.accrete.control.placement;
