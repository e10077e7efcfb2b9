/** What a real process starts from: the cluster file, key files, and this host's clocks, memory and sockets. */
package io.kestrel.client.os;
