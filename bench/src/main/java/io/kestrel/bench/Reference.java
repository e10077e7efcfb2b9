package io.kestrel.bench;

import io.kestrel.client.Block;
import io.kestrel.client.GroupMember;
import io.kestrel.client.Message;
import java.nio.ByteBuffer;

/**
 * An independent reader, with a copy of the stream to itself, against which the readers of topics and of blocks are held. It keeps an
 * {@link Audit} too, by which it is itself held against what the gateways were told.
 */
class Reference extends Seat {
    final Digests digests;
    private final Audit audit;
    long lastMessageEnd;

    Reference(Seating.Place place, Readers.Room room) {
        super(place, room, null);
        this.audit = room.newAudit(place.subscriber());
        this.digests = new Digests(room.briefing().payloads().content().topics().count());
    }

    @Override
    public final void onMessage(Message message) {
        if (isOfRun(message)) {
            long digest = digest(message);
            audit.onDelivered(message.client(), message.seq(), message.position(), digest);
            digests.addMessage(message.topic(), term(message, digest));
            lastMessageEnd = message.nextPosition();
        }
    }

    @Override
    final Audit audit() {
        return audit;
    }

    /** Takes blocks, and goes through their messages as well. */
    static final class OfBlocks extends Reference implements GroupMember.BlockHandler {
        OfBlocks(Seating.Place place, Readers.Room room) {
            super(place, room);
        }

        @Override
        public void onBlock(Block block) {
            block.forEach(this);
            ByteBuffer bytes = block.bytes();
            digests.addBlock(block.position(), bytes, (int) Math.max(0, lastMessageEnd - block.position()));
        }
    }
}
