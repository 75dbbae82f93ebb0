/** When memory is short, partitions take turns in it while the rest wait on disk. */
package org.accrete.runtime.spill;
