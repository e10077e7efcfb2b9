/**
 * The public API. {@link io.kestrel.client.Connection}, {@link io.kestrel.client.Publisher} and {@link
 * io.kestrel.client.Subscriber} never block and allocate nothing for a message; their owner polls them from one thread.
 */
package io.kestrel.client;
