package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The host names that this process talks to. An {@link Address} that was written as a name carries the number of that
 * name here, and a {@link ResolvingSocket} sends to wherever the name points at that moment.
 *
 * <p>Once a second, each name that has been used since is looked up again. Each look-up has a daemon thread of its own, so
 * a slow name holds up neither another name nor a protocol thread. No thread exists until the first name does.
 */
public final class HostNames {
    /** What a name has in place of an address, until it has resolved once. Nothing is ever sent there. */
    static final int NO_IP = 0;

    private static final Duration REFRESH_GAP = Duration.ofSeconds(1);
    /** How long a start waits for the names that it can do without. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** One for the process, as the JDK's resolver and its cache are. */
    public static final HostNames SYSTEM = new HostNames(Endpoint::lookUp, REFRESH_GAP);

    private final ToIntFunction<String> resolver;
    private final Duration refreshGap;
    private final List<HostName> names = new CopyOnWriteArrayList<>();
    private final Executor threads =
            task -> Thread.ofPlatform().name("name-lookup").daemon().start(task);

    /** The resolver may block, and returns {@link #NO_IP} for a name that has no IPv4 address. */
    HostNames(ToIntFunction<String> resolver, Duration refreshGap) {
        this.resolver = resolver;
        this.refreshGap = refreshGap;
    }

    /** Their addresses, after a short wait. One whose name has not resolved by then is reached when it does. */
    public List<Long> addresses(List<Endpoint> endpoints) {
        awaitBriefly(lookUp(endpoints));
        return endpoints.stream().map(this::address).toList();
    }

    /**
     * As {@link #addresses}, for the nodes and then the relays, but it waits until at least one node has an address.
     *
     * @throws KestrelException if no node has one
     */
    List<Long> addressesOfCluster(List<Endpoint> nodes, List<Endpoint> relays) {
        List<CompletableFuture<Void>> ofNodes = lookUp(nodes);
        awaitBriefly(Stream.concat(ofNodes.stream(), lookUp(relays).stream()).toList());
        while (true) {
            // Before the addresses are read, or a look-up that ended in between would be missed.
            ofNodes.removeIf(CompletableFuture::isDone);
            if (nodes.stream().map(this::address).anyMatch(Address::isResolved)) {
                return Stream.concat(nodes.stream(), relays.stream())
                        .map(this::address)
                        .toList();
            }
            if (ofNodes.isEmpty()) {
                throw new KestrelException("none of the nodes' names, such as '"
                        + nodes.getFirst().host()
                        + "', has an IPv4 address; correct the names, or write the addresses themselves.");
            }
            CompletableFuture.anyOf(ofNodes.toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    /** Where the address points now, without its name. It is not {@link Address#isResolved} if the name never has. */
    public long current(long address) {
        return Address.isNamed(address) ? Address.of(nameOf(address).use(), Address.port(address)) : address;
    }

    /**
     * As {@link #current}, for an address that this process must listen on. It waits for the name, however slow.
     *
     * @throws KestrelException if the name does not resolve
     */
    long require(long address) {
        if (!Address.isResolved(current(address))) {
            nameOf(address).lookUp().join();
        }
        if (!Address.isResolved(current(address))) {
            throw Endpoint.unresolved(nameOf(address).name);
        }
        return current(address);
    }

    private HostName nameOf(long address) {
        return names.get(Address.nameNumber(address) - 1);
    }

    /** It does not wait. A new name is looked up once it has been used. */
    long address(Endpoint endpoint) {
        if (endpoint.isLiteral()) {
            return endpoint.resolve();
        }
        int number = numberOf(endpoint.host());
        return Address.named(number, names.get(number - 1).ip(), endpoint.port());
    }

    private List<CompletableFuture<Void>> lookUp(List<Endpoint> endpoints) {
        List<CompletableFuture<Void>> lookups = new ArrayList<>();
        endpoints.stream()
                .filter(endpoint -> !endpoint.isLiteral())
                .forEach(endpoint -> lookups.add(nameOf(address(endpoint)).lookUp()));
        return lookups;
    }

    private static void awaitBriefly(List<CompletableFuture<Void>> lookups) {
        CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private synchronized int numberOf(String host) {
        for (int i = 0; i < names.size(); i++) {
            if (names.get(i).name.equals(host)) {
                return i + 1;
            }
        }
        if (names.size() == Address.MAX_NAMES) {
            throw new KestrelException("This process knows too many host names; write addresses instead.");
        }
        if (names.isEmpty()) {
            Thread.ofPlatform().name("name-refresh").daemon().start(this::keepFresh);
        }
        names.add(new HostName(host, resolver, threads));
        return names.size();
    }

    private void keepFresh() {
        while (true) {
            LockSupport.parkNanos(refreshGap.toNanos());
            names.forEach(HostName::refresh);
        }
    }
}
