/**
 * Real processes under load and random faults. It knows only the public client API, the command line and the names of
 * a node's files: {@code clients} act and write a {@code history}, and {@code check} judges that afterwards.
 */
package io.kestrel.chaos;
