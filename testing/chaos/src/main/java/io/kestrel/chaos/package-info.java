/**
 * Real processes under load and random faults. It knows only the public client API, the command line, the names of a
 * node's files, and one datagram, that which opens a session: {@code clients} act and write a {@code history}, and
 * {@code check} judges that afterwards.
 */
package io.kestrel.chaos;
