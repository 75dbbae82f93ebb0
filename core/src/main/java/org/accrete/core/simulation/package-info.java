/**
 * What a data set records of the simulation that it came from ({@link SimulationRecord}), and the
 * rules by which a load may add to it ({@link SimulationLoad}).
 */
@NullMarked
package org.accrete.core.simulation;

import org.jspecify.annotations.NullMarked;
