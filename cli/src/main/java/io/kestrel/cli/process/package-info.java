/** What every verb needs of its own process: parsing of flags, output, the log, errors, signals and the exit code. */
package io.kestrel.cli.process;
