/**
 * The control of passes. On the leader, {@link org.accrete.control.pass.PassManager} commits their
 * parts and has their tasks dealt out. On every node, a {@link org.accrete.control.pass.PassRunner}
 * asks for tasks.
 */
package org.accrete.control.pass;
