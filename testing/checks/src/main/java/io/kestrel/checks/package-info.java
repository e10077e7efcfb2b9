/** Holds only tests, of what no single module can show: hostile input, memory ordering and the architecture. */
package io.kestrel.checks;
