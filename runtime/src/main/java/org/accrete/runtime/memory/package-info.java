/** Accounts for the memory of stages and partitions. */
package org.accrete.runtime.memory;
