/** What clients ask of a cluster and get back, whatever carries it. */
package org.accrete.control.api;
