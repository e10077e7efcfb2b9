/** Moves byte ranges over UDP: sealed datagrams, handshakes, gap repair, and flow and congestion control. */
package io.kestrel.transport;
