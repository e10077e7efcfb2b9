/** Real memory on Linux (x86-64 and aarch64), and the one door to the C library that the other modules share. */
package io.kestrel.log.os;
