/** Moves byte ranges over UDP: encrypted datagrams, handshakes, gap repair, and flow and congestion control. */
package io.kestrel.transport;
