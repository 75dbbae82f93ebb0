/** The state of one partition of one stage, and what a rewind does to it. */
package org.accrete.engine.partition;
