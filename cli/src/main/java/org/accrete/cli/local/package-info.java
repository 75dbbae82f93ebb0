/**
 * Clusters on this machine: processes that live in one folder, or a node inside this process. Start
 * at {@link LocalCluster}.
 */
package org.accrete.cli.local;
