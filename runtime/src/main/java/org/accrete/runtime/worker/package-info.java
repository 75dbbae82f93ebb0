/** The worker thread, and its evaluation of each stage through each epoch. */
package org.accrete.runtime.worker;
