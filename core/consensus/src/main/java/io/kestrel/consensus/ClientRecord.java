package io.kestrel.consensus;

import org.agrona.UnsafeApi;

/** One client ID's line in the table: who holds it, its last number, and where its recent messages are. */
public final class ClientRecord {
    /** The position of a message that is no longer remembered. */
    public static final long FORGOTTEN = -1;

    /** When a holder began of which the log has no time. */
    public static final long LONG_AGO = Long.MIN_VALUE;

    static final int FIRST_RECENT = 16;
    private static final long FIRST_SLOT = UnsafeApi.arrayBaseOffset(long[].class);

    final int id;
    int generation;
    long token;
    /** The ID of the history in which its holder opened. */
    long history;

    long beganNs;
    /** As {@link Holder#opener}. */
    long opener;
    /** The position of the revocation that has freed it, if one has. */
    long freedAt;

    long lastSeq;
    /** Holds the positions of the numbers from {@code firstRecent} to {@code lastSeq}, or of the last that fit. */
    long[] recent = new long[FIRST_RECENT];

    /** A copy of the array's length. The array is large, so reading its own would cost each message a cache miss and a TLB miss. */
    int recentSlots = FIRST_RECENT;

    long firstRecent = 1;

    /** Beside {@code recent}, the generation of the twin whose copy each message is, or 0. Null until a twin has published. */
    int[] recentTwins;

    /** The twin whose copies the log now takes, and the epoch and segment in which it said so; 0 for none. */
    long twin;

    int twinEpoch;
    long twinSegment;

    /** The generation and the last number at which the log last said that the gateway had gone; 0 if it never has. */
    int departedGeneration;

    long departedSeq;

    /** Whether that departure is known to be a closing. Checkpoints leave this out, as it only keeps a late notice from being written twice. */
    boolean isDepartureClosing;
    /** Of the ID, generation, token, history, last number and {@link #recentSlots}. A bit that flips in one of those would double a message, or refuse one. */
    private long parity;

    ClientRecord(int id) {
        this.id = id;
        onChanged();
    }

    /** After any of the fields that {@link #parity} covers has been set. */
    void onChanged() {
        parity = computeParity();
    }

    /** Before the line is used, so that a node whose memory has changed stops, and writes that into no checkpoint. */
    ClientRecord requireIntact() {
        if (parity != computeParity()) {
            throw changedInMemory();
        }
        return this;
    }

    private IllegalStateException changedInMemory() {
        return ReplicatedState.changedInMemory("The line of client " + id);
    }

    private long computeParity() {
        return ((long) id << Integer.SIZE) ^ generation ^ token ^ history ^ lastSeq ^ recentSlots;
    }

    /** How many fences it has had. */
    public int generation() {
        return generation;
    }

    public long token() {
        return token;
    }

    /**
     * Whether a publisher with that token holds the ID in that history. A single publisher's token is random and negative. A
     * twin's is positive, and ends in the generation of its fence. Twins hold the ID under the first one's token, so those that
     * were fenced before stay so.
     */
    public boolean isHeldBy(long publisher, long presentHistory) {
        boolean isLaterTwin = publisher > token && publisher <= lastToken();
        return (publisher == token || isLaterTwin) && !isEndedByLoss(presentHistory);
    }

    /** Whether that is the next number, and comes from a single publisher that holds the ID. */
    public boolean isNextOfSoleHolder(long seq, long publisher, long presentHistory) {
        return seq == lastSeq + 1 && publisher == token && token < 0 && history == presentHistory;
    }

    /** The highest token that holds the ID. Only among twins does it differ from {@link #token}. */
    public long lastToken() {
        return token > 0 ? token + generation - (int) token : token;
    }

    /** Whether the cluster has accepted a loss since its last holder opened. */
    public boolean isEndedByLoss(long presentHistory) {
        return history != presentHistory || token == 0;
    }

    /** A reading of the log's clock before which the newest holder did not begin to open, or {@link #LONG_AGO}. */
    public long beganNs() {
        return beganNs;
    }

    public long lastSeq() {
        return lastSeq;
    }

    /** Whether the log says that the gateway has closed or fallen silent, and has had no fence or message of this client since. */
    public boolean hasDeparted() {
        return departedGeneration == generation && departedSeq == lastSeq;
    }

    /** Whether it {@linkplain #hasDeparted has departed}, and this node has seen the log call that a closing. */
    public boolean hasClosed() {
        return isDepartureClosing && hasDeparted();
    }

    public int id() {
        return id;
    }

    public long positionOf(long seq) {
        return seq >= oldestRecent() && seq <= lastSeq ? recent[slot(seq)] : FORGOTTEN;
    }

    /** For any thread: where that message probably is. The caller must check the frame that it finds there. */
    public long guessPositionOf(long seq) {
        long[] positions = recent;
        return positions[(int) seq & positions.length - 1];
    }

    /** For a number whose position is remembered: the generation of the twin whose copy it is, or 0. */
    public long twinOf(long seq) {
        return recentTwins == null ? 0 : recentTwins[slot(seq)];
    }

    Holder holder() {
        return new Holder(token, beganNs, opener, history);
    }

    void setHolder(int newGeneration, Holder holder) {
        generation = newGeneration;
        token = holder.token();
        beganNs = holder.beganNs();
        opener = holder.opener();
        history = holder.history();
        twin = 0;
        onChanged();
    }

    /** Takes the next number. The parity changes only as that does, so it still shows a bit that has flipped elsewhere. */
    void onMessage(long seq, long position) {
        parity ^= lastSeq ^ seq;
        lastSeq = seq;
        UnsafeApi.putLong(recent, FIRST_SLOT + (long) Long.BYTES * slot(seq), position);
        if (recentTwins != null) {
            recentTwins[slot(seq)] = (int) twin;
        }
    }

    void undoFrom(long seq) {
        firstRecent = Math.min(oldestRecent(), seq);
        lastSeq = Math.min(lastSeq, seq - 1);
        onChanged();
    }

    private long oldestRecent() {
        return Math.max(firstRecent, lastSeq - recentSlots + 1);
    }

    void growRecent() {
        long[] larger = new long[recent.length * 8];
        int[] moreTwins = recentTwins == null ? null : new int[larger.length];
        for (long seq = firstRecent; seq <= lastSeq; seq++) {
            larger[(int) seq & larger.length - 1] = positionOf(seq);
            if (moreTwins != null) {
                moreTwins[(int) seq & larger.length - 1] = recentTwins[slot(seq)];
            }
        }
        recent = larger;
        recentSlots = larger.length;
        onChanged();
        recentTwins = moreTwins;
    }

    private int slot(long seq) {
        return (int) seq & recentSlots - 1;
    }
}
