/**
 * The analysts who keep a cluster busy. They know the right answers, but judge nothing. Start at
 * {@link ClientPool}.
 */
package org.accrete.verification.faults.clients;
