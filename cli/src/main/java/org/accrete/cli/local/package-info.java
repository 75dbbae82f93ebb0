/** Clusters on this machine: processes that live in one folder, or a node inside this process. */
package org.accrete.cli.local;
