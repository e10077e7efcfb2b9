/** The verbs {@code node} and {@code relay}, which put a server together and run its threads. */
package io.kestrel.cli.serve;
