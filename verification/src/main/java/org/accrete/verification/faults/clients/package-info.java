/** The analysts who keep a cluster busy. They know the right answers, but judge nothing. */
package org.accrete.verification.faults.clients;
