/**
 * The control of passes. On the leader, {@link org.accrete.control.pass.PassManager} commits their
 * parts and has their tasks dealt out. On every node, a {@link org.accrete.control.pass.PassRunner}
 * asks for tasks. {@link org.accrete.control.pass.StagePasses} adds the passes of queries' stages.
 */
package org.accrete.control.pass;
