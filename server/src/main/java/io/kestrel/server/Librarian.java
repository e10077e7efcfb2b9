package io.kestrel.server;

import io.kestrel.archive.Seeker;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.Place;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A thread that reads the archive for those that may not wait. Each caller bounds what it has outstanding. What the
 * local disk no longer has is passed on to the {@link Annex}.
 */
final class Librarian implements Worker {
    private static final Place UNAVAILABLE = Place.failure(Place.Result.UNAVAILABLE, 0);

    private final String name;
    private final Network network;
    private final StreamReader reader;
    private final Memory memory;
    private final Queue<Errand<?>> errands;
    private final Annex annex;
    /** Where all those sleep that take from {@link #errands}. */
    private final List<Network> staff = new ArrayList<>();

    private Librarian reserve = this;
    private Seeker seeker;
    private UnsafeBuffer stride;

    /** {@code annex} is null if there is no cold tier. */
    Librarian(Host host, Network network, StreamReader reader, Annex annex) {
        this(host, network, reader, annex, new ConcurrentLinkedQueue<>(), "disk-reader");
    }

    private Librarian(
            Host host, Network network, StreamReader reader, Annex annex, Queue<Errand<?>> errands, String name) {
        this.name = name;
        this.network = network;
        this.reader = reader;
        this.annex = annex;
        this.staff.add(network);
        this.errands = errands;
        this.memory = host.memory();
    }

    static Librarian ofAnnex(Host host, Network network, StreamReader reader, Queue<Errand<?>> errands, int index) {
        return new Librarian(host, network, reader, null, errands, "disk-cold-" + index);
    }

    /**
     * Before the threads start: one more that takes the same errands. A single one leaves the disk idle while it
     * verifies, and reads far less than the disk can.
     */
    Librarian hire(Host host, Network own, StreamReader ownReader) {
        staff.add(own);
        return new Librarian(host, own, ownReader, annex, errands, name + "-" + staff.size());
    }

    /** Before the threads start: the first of a staff with errands of its own, which is idle until a peer needs {@link Haste}. */
    Librarian hireReserve(Host host, Network own, StreamReader ownReader) {
        reserve = new Librarian(host, own, ownReader, annex, new ConcurrentLinkedQueue<>(), "disk-reserve");
        return reserve;
    }

    Librarian reserve() {
        return reserve;
    }

    /** For any thread: the oldest position in any tier. */
    long oldest() {
        return annex == null ? reader.oldest() : Math.min(reader.oldest(), annex.oldest());
    }

    Errand<Place> find(From from, Network asker) {
        return submit(new Errand<>(
                by -> by.errands == errands ? by.findHere(from) : by.findInCold(from), UNAVAILABLE, asker));
    }

    /** Its result is as {@link StreamReader#read} returns. */
    Errand<Integer> read(long start, UnsafeBuffer into, Network asker) {
        return submit(new Errand<>(by -> by.readHere(start, into), StreamReader.UNREADABLE, asker));
    }

    Errand<Recall> recall(int client, long seq) {
        return submit(new Errand<>(by -> by.recallHere(client, seq), Recall.NOTHING, null));
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public int doWork() {
        Errand<?> errand = errands.poll();
        if (errand == null) {
            return 0;
        }
        if (!errand.runBy(this)) {
            annex.take(errand);
        }
        return 1;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        return TimeUnit.SECONDS.toNanos(1);
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    private Place findHere(From from) {
        prepareToSearch();
        Place place = seeker.find(from);
        boolean mayBeEarlier = place.result() == Place.Result.EXPIRED || from.kind() == From.Kind.START;
        return mayBeEarlier && annexHasMore() ? null : place;
    }

    /** Where the cold tier starts is known only as of a while ago, or not at all, until it has been read. */
    private Place findInCold(From from) {
        prepareToSearch();
        Place place = seeker.find(from);
        return from.kind() == From.Kind.START && reader.read(place.batch(), stride) < 0 ? UNAVAILABLE : place;
    }

    private Integer readHere(long start, UnsafeBuffer into) {
        int bytes = reader.read(start, into);
        return bytes == StreamReader.EXPIRED && annexHasMore() ? null : bytes;
    }

    private Recall recallHere(int client, long seq) {
        prepareToSearch();
        Recall recall = Recall.search(reader, stride, client, seq);
        if (!annexHasMore()) {
            return recall;
        }
        return recall.hasExpired(seq) ? null : recall.withoutExpiry();
    }

    /** Most librarians never search, and their buffers would slow the node's start. */
    private void prepareToSearch() {
        if (seeker == null) {
            seeker = new Seeker(reader, memory);
            stride = memory.allocate(reader.geometry().strideBytes());
        }
    }

    private boolean annexHasMore() {
        return annex != null && annex.oldest() < reader.oldest();
    }

    private <T> Errand<T> submit(Errand<T> errand) {
        errands.add(errand);
        staff.forEach(Network::wake);
        return errand;
    }
}
