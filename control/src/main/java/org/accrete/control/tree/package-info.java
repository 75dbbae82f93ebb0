/**
 * What every node does for the control plane: it passes committed state down a tree and reports up
 * it, and tells the leader about peers that do not answer. Start at {@link TreeNode}.
 */
package org.accrete.control.tree;
