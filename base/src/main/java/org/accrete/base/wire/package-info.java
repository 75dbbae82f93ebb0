/** Records as bytes, for control messages and replicated state. Facts travel as columns instead. */
package org.accrete.base.wire;
