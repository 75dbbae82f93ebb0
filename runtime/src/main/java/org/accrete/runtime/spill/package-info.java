/** When memory is short, stores flush runs, or else partitions take turns in it. */
package org.accrete.runtime.spill;
