/** Memory off the heap, for whatever grows with the data. */
package org.accrete.base.memory;
