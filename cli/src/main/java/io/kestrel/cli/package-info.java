/** The command line: one class for each verb, and the few things that verbs have in common. */
package io.kestrel.cli;
