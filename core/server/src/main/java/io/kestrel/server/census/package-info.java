/** The lists behind {@code kestrel clients} and {@code kestrel readers}. The thread that asks makes them, and no other waits for it. */
package io.kestrel.server.census;
