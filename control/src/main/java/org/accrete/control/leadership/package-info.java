/**
 * A leader term is one coordinator's unbroken time as leader, and spans any number of epochs. This
 * is what all its duties share: its working state, its clocks, and what nodes reported. Start at
 * {@link WorkingState}.
 */
package org.accrete.control.leadership;
