package io.kestrel.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One direction of a link in virtual time, as a socket: it delays, loses, repeats, reorders and queues. */
final class Link implements Socket {
    private record Flight(long dueNs, byte[] bytes) {}

    long delayNs = 100_000;
    long jitterNs;
    double loss;
    double duplication;
    /** How many of the next datagrams are lost for certain. */
    int doomed;
    /** 0 for a link of unlimited speed. */
    long nsPerByte;

    long queueNs;
    long nowNs;
    long sentBytes;
    long overflowedBytes;
    byte[] last;

    private final SplittableRandom random;
    private final List<Flight> flights = new ArrayList<>();
    private long busyUntilNs;

    Link(long seed) {
        this.random = new SplittableRandom(seed);
    }

    @Override
    public void send(long to, DirectBuffer buffer, int offset, int length) {
        last = new byte[length];
        buffer.getBytes(offset, last);
        sentBytes += length;
        if (doomed > 0) {
            doomed--;
        } else if (busyUntilNs - nowNs > queueNs) {
            overflowedBytes += length;
        } else if (random.nextDouble() >= loss) {
            busyUntilNs = Math.max(busyUntilNs, nowNs) + length * nsPerByte;
            do {
                flights.add(new Flight(busyUntilNs + delayNs + random.nextLong(jitterNs + 1), last));
            } while (random.nextDouble() < duplication);
        }
    }

    @Override
    public int receive(Listener listener) {
        List<Flight> due =
                flights.stream().filter(flight -> flight.dueNs <= nowNs).toList();
        flights.removeIf(flight -> flight.dueNs <= nowNs);
        due.forEach(flight -> listener.onDatagram(0, new UnsafeBuffer(flight.bytes), 0, flight.bytes.length));
        return due.size();
    }

    @Override
    public void flush() {}

    @Override
    public long address() {
        return 0;
    }

    @Override
    public void close() {}
}
