/**
 * The public API, in two forms. {@link io.kestrel.client.Kestrel} is the plain one, for ordinary threaded code. Under
 * it, {@link io.kestrel.client.Connection}, {@link io.kestrel.client.Publisher} and {@link
 * io.kestrel.client.Subscriber} never block and allocate nothing for a message; their owner polls them from one thread.
 */
package io.kestrel.client;
