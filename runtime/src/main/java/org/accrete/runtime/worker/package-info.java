/**
 * The worker thread, and its evaluation of each stage through each epoch. Start at {@link Worker}.
 */
package org.accrete.runtime.worker;
