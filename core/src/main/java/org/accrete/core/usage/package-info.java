/** What stages and loads cost in network, disk and processor. Start at {@link UsageMeter}. */
package org.accrete.core.usage;
