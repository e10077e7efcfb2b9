/**
 * The relay's side of the C client. For each gateway or subscriber of a C program it runs one of the public Java client, under that program's key.
 * The library has all the state, so any later relay can carry on. Nothing in a library's memory is trusted. See journal/c-client.md.
 */
package io.kestrel.chost;
