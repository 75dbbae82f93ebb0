/**
 * What control agents say to each other. Any message may be lost, late or overtaken. Start at
 * {@link ControlMessage}.
 */
package org.accrete.control.message;
