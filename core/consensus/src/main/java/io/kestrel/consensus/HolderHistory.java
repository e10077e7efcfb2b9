package io.kestrel.consensus;

import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Saves the history in which the holders of the {@link ClientTable} opened. One ID is enough, the latest: a holder of an
 * earlier history has been ended by an accepted loss, and the table saves its client as held by nobody. If an ID has ever been freed, the
 * highest generation of those follows.
 */
final class HolderHistory implements LogState {
    private final ClientTable clients;

    HolderHistory(ClientTable clients) {
        this.clients = clients;
    }

    @Override
    public Section section() {
        return Section.HOLDER_HISTORY;
    }

    @Override
    public void clear() {}

    @Override
    public int sectionBytes() {
        return Long.BYTES + (clients.loggedFreedGeneration() > 0 ? Integer.BYTES : 0);
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, clients.latestHistory());
        if (sectionBytes() > Long.BYTES) {
            buffer.putInt(offset + Long.BYTES, clients.loggedFreedGeneration());
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        clients.freedGeneration = bytes > Long.BYTES ? buffer.getInt(offset + Long.BYTES) : 0;
        for (int i = 0; i < clients.size(); i++) {
            clients.at(i).history = buffer.getLong(offset);
            clients.at(i).onChanged();
        }
    }
}
