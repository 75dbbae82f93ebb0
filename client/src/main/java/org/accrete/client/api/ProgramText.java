package org.accrete.client.api;

/** A program's source, and the file name that errors should cite. */
public record ProgramText(String name, String text) {}
