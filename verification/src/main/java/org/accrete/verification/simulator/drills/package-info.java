/**
 * Short scripts, each aimed at one thing that random faults reach seldom or never. Most replay a
 * bug that was found on real machines. {@link org.accrete.verification.simulator.drills.Drill#all}
 * lists them.
 */
package org.accrete.verification.simulator.drills;
