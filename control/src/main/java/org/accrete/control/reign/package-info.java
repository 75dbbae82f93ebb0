/** What all the leader's duties share: its working state, its clocks, and what nodes reported. */
package org.accrete.control.reign;
