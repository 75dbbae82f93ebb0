/** The real disk and the real memory. Everything else in storage also runs in the simulator. */
package org.accrete.storage.local;
