/**
 * A small exchange, which {@code ./kestrel demo} runs. {@link io.kestrel.examples.venue.Trader}s send orders into one
 * cluster. Two {@link io.kestrel.examples.venue.Engine}s match them, and both publish the results into a second, from
 * which a {@link io.kestrel.examples.venue.Market} is drawn. All of them use only the public client.
 */
package io.kestrel.examples.venue;
