/** What control agents say to each other. Any message may be lost, late or overtaken. */
package org.accrete.control.message;
