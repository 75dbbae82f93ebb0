/**
 * What one worker is responsible for in one stage: its partitions, and what they need of the node.
 */
package org.accrete.runtime.assignment;
