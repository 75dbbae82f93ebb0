/** The leader's decisions about queries, from submission through stages to the answer. */
package org.accrete.control.query;
