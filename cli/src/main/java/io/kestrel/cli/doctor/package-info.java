/** The verb {@code doctor} and its checks of a host. */
package io.kestrel.cli.doctor;
