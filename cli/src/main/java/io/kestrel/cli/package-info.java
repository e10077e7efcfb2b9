/**
 * The command line. {@link io.kestrel.cli.Main} lists the verbs, each of which is one class. The verbs are grouped in
 * packages by purpose, and what they share is in {@code process} and {@code cluster}.
 */
package io.kestrel.cli;
