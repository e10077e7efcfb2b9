/** Sends a {@link io.kestrel.feeds.Feed} as MoldUDP64, and answers re-requests. Start at {@link io.kestrel.moldudp64.MoldServer}. */
package io.kestrel.moldudp64;
