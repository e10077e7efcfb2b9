/** Real sockets and threads on Linux, for IPv4. Once warm, nothing here allocates. */
package io.kestrel.transport.os;
