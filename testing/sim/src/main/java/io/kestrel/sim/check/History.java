package io.kestrel.sim.check;

import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** Everything that was offered. Each message of the stream must be one of those, and one that was still allowed in. */
public final class History {
    final World world;
    final Chronicle chronicle;

    private final Map<Identity, List<Offer>> offers = new HashMap<>();
    private final Int2ObjectHashMap<List<Publishing>> publishers = new Int2ObjectHashMap<>();
    private final IntHashSet scribbled = new IntHashSet();

    private record Identity(int client, long seq) {}

    /** One accepted call of {@code offer}. */
    static final class Offer {
        final Publishing by;
        final long seq;
        final byte[] payload;
        final long atNs;
        final boolean wasSequencedBefore;
        /** Its place among its publisher's offers. */
        final long turn;

        boolean refused;

        Offer(Publishing by, long seq, byte[] payload, long atNs, boolean wasSequencedBefore) {
            this.by = by;
            this.turn = by.offers++;
            this.seq = seq;
            this.payload = payload;
            this.atNs = atNs;
            this.wasSequencedBefore = wasSequencedBefore;
        }
    }

    public History(World world, Chronicle chronicle) {
        this.world = world;
        this.chronicle = chronicle;
        chronicle.onEntry(this::onEntry);
    }

    /** To be called just before a publisher is made. */
    public Publishing open(int client, boolean twin) {
        Publishing publishing = new Publishing(this, client, twin);
        publishers(client).add(publishing);
        return publishing;
    }

    /** A process that scribbles on its requests has, in effect, offered anything under the IDs that its key allows. */
    public void allowAnythingFrom(int client) {
        scribbled.add(client);
    }

    List<Publishing> publishers(int client) {
        return publishers.computeIfAbsent(client, absent -> new ArrayList<>());
    }

    void add(int client, Offer offer) {
        offers(client, offer.seq).add(offer);
        if (offer.wasSequencedBefore) {
            offer.by.compare(offer, chronicle.claim(client, offer.seq, offer.by));
        }
    }

    /** A refusal speaks for every earlier copy of the message too. */
    void refuse(int client, Offer refused) {
        for (Offer offer : offers(client, refused.seq)) {
            offer.refused |= Arrays.equals(offer.payload, refused.payload);
            if (offer == refused) {
                break;
            }
        }
        recheck(client, refused.seq, refused.seq);
    }

    /** Holds the stream's messages with those numbers against what has been learned since they were sequenced. */
    void recheck(int client, long firstSeq, long lastSeq) {
        List<Entry> entries = chronicle.entries(client);
        for (long seq = firstSeq; seq <= Math.min(lastSeq, entries.size()); seq++) {
            requireOffered(entries.get((int) seq - 1));
        }
    }

    private void onEntry(Entry entry) {
        offers(entry.client(), entry.seq()).forEach(offer -> offer.by.compare(offer, entry));
        requireOffered(entry);
    }

    private void requireOffered(Entry entry) {
        String objection = "nobody offered it";
        for (Offer offer : offers(entry.client(), entry.seq())) {
            if (Arrays.equals(offer.payload, entry.payload()) && entry.topic() == Entry.topicFor(offer.payload)) {
                if (offer.refused) {
                    objection = "it was refused";
                } else if (entry.seq() > offer.by.lastAllowedSeq) {
                    objection = "its publisher had been fenced";
                } else if (offer.by.hadDivergedBefore(offer)) {
                    objection = "its twin had sent other bytes than the stream has under an earlier number";
                } else {
                    return;
                }
            }
        }
        if (!scribbled.contains(entry.client())) {
            throw new Violation("%s is in the stream, but %s", entry, objection);
        }
    }

    private List<Offer> offers(int client, long seq) {
        return offers.computeIfAbsent(new Identity(client, seq), absent -> new ArrayList<>(1));
    }
}
