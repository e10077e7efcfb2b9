package io.kestrel.chost;

import io.kestrel.client.Cluster;
import io.kestrel.transport.Key;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a {@link CHost} needs of the relay in which it runs. Any thread may ask.
 *
 * @param cluster with the latest members
 * @param knownEnd the position before which the relay has seen every revocation. That goes back to 0 before the relay forgets any.
 */
public record OwnRelay(
        long address, Key key, Supplier<Cluster> cluster, LongSupplier knownEnd, LongPredicate isRevoked) {}
