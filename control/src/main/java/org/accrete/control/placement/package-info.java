/** Which nodes hold which partitions, as pure functions of the members and the last placement. */
package org.accrete.control.placement;
