/** What is known about finished relations, and the indexes by which they can be probed. */
package org.accrete.language.planner.extent;
