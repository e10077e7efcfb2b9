package io.kestrel.transport;

import io.kestrel.log.Ring;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Carries many gateways' pipes, called tunnels, inside the one pipe between a relay and a lane. Both ends use this class. As with
 * the channels of SSH, each tunnel has a window of its own, so a gateway that stops reading, or that the leader holds back, blocks no other.
 *
 * <p>The pipe holds records. A record starts with a word that has the tunnel's number in its low half, and a kind and a size in its high half.
 */
public final class Trunk {
    private static final int WORD = Long.BYTES;
    private static final int KIND_SHIFT = 61;
    private static final int MAX_SIZE = (1 << (KIND_SHIFT - Integer.SIZE)) - 1;

    /** Followed by that many bytes of the tunnel. */
    private static final int DATA = 0;
    /** The sender has room for that many more bytes. */
    private static final int WINDOW = 1;
    /** Followed by one word. From the relay, that is the gateway's session ID; in the lane's answer, it is the tunnel's name. */
    private static final int OPEN = 2;

    private static final int CLOSE = 3;

    /** One end's owner of a tunnel. */
    public interface Receiver {
        /** The bytes are within the room that {@link Tunnel#offerRoom} has promised. */
        void onBytes(Ring from, long position, int bytes);

        /** The other end has made room. */
        default void onWindow() {}

        /** The other end has closed the tunnel, or the trunk has ended. */
        void onClosed();
    }

    /** Takes the word of an {@code OPEN} record. {@code known} is null unless this end has a tunnel with that number. */
    @FunctionalInterface
    public interface OpenListener {
        void onOpen(int number, Receiver known, long word);
    }

    /** One end of one gateway's pipe. */
    public final class Tunnel {
        private final int number;
        private final Receiver receiver;
        private long sendRoom;
        private int receiveRoom;

        private Tunnel(int number, Receiver receiver) {
            this.number = number;
            this.receiver = receiver;
        }

        /** Sends as many whole words as the window and the trunk have room for, and returns that many bytes. */
        public int send(Ring from, long position, int wantedBytes) {
            int bytes = (int) Math.min(Math.min(wantedBytes, sendRoom), dataRoom()) & -WORD;
            if (bytes > 0) {
                pipe.out().putLong(pipe.written(), header(DATA, bytes, number));
                pipe.out().put(pipe.written() + WORD, from, position, bytes);
                pipe.write(WORD + bytes);
                sendRoom -= bytes;
            }
            return bytes;
        }

        /** How many more bytes the other end may send. */
        public int receiveRoom() {
            return receiveRoom;
        }

        /** The owner could take that many bytes now. The other end is told only if that at least doubles its window. */
        public void offerRoom(int freeBytes) {
            int moreBytes = (freeBytes - receiveRoom) & -WORD;
            if (moreBytes > 0 && moreBytes >= receiveRoom) {
                receiveRoom += moreBytes;
                control.addLong(header(WINDOW, moreBytes, number));
            }
        }

        /** The receiver is not called again. Closing twice does nothing. */
        public void close() {
            if (tunnels.remove(number, this)) {
                refuse(number);
            }
        }
    }

    private final Pipe pipe;
    private final OpenListener openListener;
    private final Int2ObjectHashMap<Tunnel> tunnels = new Int2ObjectHashMap<>();

    /** The words of control records that wait for room in the pipe. They go before any more data. */
    private final LongArrayQueue control = new LongArrayQueue();

    /** These two describe the data record that is arriving. A long one is passed on in parts. */
    private int dataNumber;

    private int dataLeftBytes;

    public Trunk(Pipe pipe, OpenListener openListener) {
        this.pipe = pipe;
        this.openListener = openListener;
    }

    /** Adds a tunnel, and sends its {@code OPEN} record. The relay chooses the numbers, and uses none twice. */
    public Tunnel open(int number, long word, Receiver receiver) {
        Tunnel tunnel = new Tunnel(number, receiver);
        tunnels.put(number, tunnel);
        control.addLong(header(OPEN, 0, number));
        // The queue cannot hold this one value, and a lane knows no session by the other either.
        control.addLong(word == control.nullValue() ? 0 : word);
        return tunnel;
    }

    /** Tells the other end that there is no tunnel with that number. */
    public void refuse(int number) {
        control.addLong(header(CLOSE, 0, number));
    }

    /** Whether no tunnel can send until the other end has acknowledged more of the pipe. */
    public boolean isFull() {
        return dataRoom() < WORD;
    }

    /** How many words of control records wait for room. */
    public int controlBacklog() {
        return control.size();
    }

    /** Writes the waiting control records into the pipe. The owner calls this before it flushes the pipe. */
    public void flush() {
        while (!control.isEmpty() && pipe.writable() >= WORD) {
            pipe.out().putLong(pipe.written(), control.pollLong());
            pipe.write(WORD);
        }
    }

    /** Passes on all that has arrived. Returns false if the other end has broken the protocol; the trunk is then of no more use. */
    public boolean receive() {
        for (int readable; (readable = pipe.readable() & -WORD) > 0; ) {
            if (dataLeftBytes > 0) {
                if (!receiveData(Math.min(readable, dataLeftBytes))) {
                    return false;
                }
                continue;
            }
            long header = pipe.in().getLong(pipe.consumed());
            int kind = (int) (header >>> KIND_SHIFT);
            int size = (int) (header >>> Integer.SIZE) & MAX_SIZE;
            int bytes = kind == OPEN ? 2 * WORD : WORD;
            if (kind > CLOSE || size % WORD != 0) {
                return false;
            }
            if (readable < bytes) {
                break;
            }
            if (kind == DATA) {
                dataNumber = (int) header;
                dataLeftBytes = size;
            } else {
                receiveControl(kind, size, (int) header);
            }
            pipe.consume(bytes);
        }
        return true;
    }

    /** The pipe has ended. Tells every tunnel's receiver. */
    public void end() {
        List<Tunnel> all = List.copyOf(tunnels.values());
        tunnels.clear();
        all.forEach(tunnel -> tunnel.receiver.onClosed());
    }

    private boolean receiveData(int bytes) {
        Tunnel tunnel = tunnels.get(dataNumber);
        if (tunnel != null) {
            if (bytes > tunnel.receiveRoom) {
                return false;
            }
            tunnel.receiveRoom -= bytes;
            tunnel.receiver.onBytes(pipe.in(), pipe.consumed(), bytes);
        }
        dataLeftBytes -= bytes;
        pipe.consume(bytes);
        return true;
    }

    private void receiveControl(int kind, int size, int number) {
        Tunnel tunnel = tunnels.get(number);
        if (kind == OPEN) {
            openListener.onOpen(
                    number, tunnel == null ? null : tunnel.receiver, pipe.in().getLong(pipe.consumed() + WORD));
        } else if (tunnel != null && kind == WINDOW) {
            tunnel.sendRoom = Math.min(tunnel.sendRoom + size, Integer.MAX_VALUE);
            tunnel.receiver.onWindow();
        } else if (tunnel != null) {
            tunnels.remove(number);
            tunnel.receiver.onClosed();
        }
    }

    /** While control records are left over, the pipe has less than a word of room, so no data gets between their words. */
    private int dataRoom() {
        flush();
        return Math.max(0, pipe.writable() - WORD);
    }

    private static long header(int kind, int size, int number) {
        return (long) kind << KIND_SHIFT | (long) size << Integer.SIZE | Integer.toUnsignedLong(number);
    }
}
