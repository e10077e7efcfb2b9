package io.kestrel.moldudp64;

import io.kestrel.moldudp64.LineRig.Sent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Receivers that behave as Nassau's client does, behind a network that delays every packet and loses some, under a {@link LineRig}'s clock. */
final class LossyReceivers {
    private static final long STEP_NS = 50_000;
    private static final long SECOND_NS = 1_000_000_000;
    private static final int MAX_WANTED = 0xFFFE;
    private static final int CHUNK_MESSAGES = 1000;

    /** The shares that are lost. */
    record Loss(double line, double unicast, double requests) {}

    private record InFlight(long arrivalNs, Runnable arrival) {}

    final LineRig rig = new LineRig(1);
    long delayNs = 2 * STEP_NS;
    /** The most messages by which any receiver has been behind the line. */
    long worstLag;

    long replies;

    private final Loss loss;
    private final SplittableRandom random;
    private final List<Receiver> receivers;
    private final Queue<InFlight> inFlight = new ArrayDeque<>();

    LossyReceivers(int count, Loss loss, long seed) {
        this.loss = loss;
        this.random = new SplittableRandom(seed);
        this.receivers = IntStream.range(0, count)
                .mapToObj(i -> new Receiver(LineRig.RECEIVER + i))
                .toList();
    }

    /** Each new message has a packet of its own. */
    void run(int seconds, int messagesPerSecond) {
        long published = 0;
        for (long elapsedNs = 0; elapsedNs < seconds * SECOND_NS; elapsedNs += STEP_NS) {
            for (; published * SECOND_NS < elapsedNs * messagesPerSecond; published++) {
                rig.read(1);
            }
            step();
        }
    }

    void step() {
        rig.nowNs += STEP_NS;
        while (!inFlight.isEmpty() && inFlight.element().arrivalNs <= rig.nowNs) {
            inFlight.remove().arrival.run();
        }
        rig.cycle();
        rig.sent.forEach(this::route);
        rig.sent.clear();
        rig.loads.forEach(load -> load.result().complete(Optional.of(chunkFrom(load.first()))));
        rig.loads.clear();
        worstLag = Math.max(worstLag, lag());
    }

    long lag() {
        long lag = 0;
        for (Receiver receiver : receivers) {
            lag = Math.max(lag, rig.line.ring.endNumber() - receiver.expected);
        }
        return lag;
    }

    private PacketRing chunkFrom(long first) {
        return LineRig.chunk(first, (int) Math.min(CHUNK_MESSAGES, rig.line.ring.endNumber() - first));
    }

    private void route(Sent packet) {
        if (packet.to() == LineRig.GROUP) {
            receivers.forEach(receiver -> carry(loss.line, () -> receiver.take(packet)));
        } else {
            replies += Integer.signum(packet.count());
            Receiver receiver = receivers.get((int) (packet.to() - LineRig.RECEIVER));
            carry(loss.unicast, () -> receiver.take(packet));
        }
    }

    private void carry(double lostShare, Runnable arrival) {
        if (random.nextDouble() >= lostShare) {
            inFlight.add(new InFlight(rig.nowNs + delayNs, arrival));
        }
    }

    /** Drops what follows a gap. In a gap it asks for what follows each packet that it does not drop, even an old one, or else once a second. */
    private final class Receiver {
        private final long address;
        private long expected = 1;
        private boolean isInGap;
        private long gapEnd;
        private long askedNs;

        Receiver(long address) {
            this.address = address;
        }

        void take(Sent packet) {
            long end = packet.first() + packet.count();
            if (packet.first() > expected) {
                gapEnd = Math.max(gapEnd, end);
                if (!isInGap || rig.nowNs - askedNs > SECOND_NS) {
                    ask(expected);
                }
                isInGap = true;
            } else {
                expected = Math.max(expected, end);
                isInGap &= end != gapEnd;
                if (isInGap) {
                    ask(end);
                }
            }
        }

        private void ask(long first) {
            int wanted = (int) Math.min(MAX_WANTED, gapEnd - first);
            askedNs = rig.nowNs;
            carry(loss.requests, () -> rig.ask(address, first, wanted));
        }
    }
}
