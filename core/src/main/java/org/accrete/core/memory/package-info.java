/** Memory off the heap, for whatever grows with the data. Start at {@link Memory}. */
package org.accrete.core.memory;
