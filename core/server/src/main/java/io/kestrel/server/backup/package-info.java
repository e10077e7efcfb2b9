/**
 * What {@code backup}, {@code restore} and {@code seal} do. None of it runs in a node. A backup has the layout of a cold store, so
 * the cold tier's code writes and reads it, and a restored folder goes on by an ordinary accepted loss.
 */
package io.kestrel.server.backup;
