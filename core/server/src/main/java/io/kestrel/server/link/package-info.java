/**
 * The controller of a node's link. {@link io.kestrel.server.link.LinkRate} learns from delay what the link carries, and
 * {@link io.kestrel.server.link.LinkScheduler} gives what publishers leave of that to the other kinds of traffic, by
 * strict priority. See docs/internals/flow-control.md.
 */
package io.kestrel.server.link;
