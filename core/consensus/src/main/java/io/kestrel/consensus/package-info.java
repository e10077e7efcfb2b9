/** Who leads, what is committed, and what follows from the log. Messages and time come in; there is no I/O. */
package io.kestrel.consensus;
