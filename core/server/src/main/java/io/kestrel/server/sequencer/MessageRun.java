package io.kestrel.server.sequencer;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ClientTable;
import io.kestrel.log.Appender;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Request;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The sequencer's inner loop. It appends a run of ordinary requests: new messages, each the next of a client ID that a single
 * publisher holds. It stops at anything else, which is left to the {@link RequestProcessor}.
 */
final class MessageRun {
    private final ClientTable clients;
    private final Appender appender;
    private final long history;

    MessageRun(ClientTable clients, Appender appender, long history) {
        this.clients = clients;
        this.appender = appender;
        this.history = history;
    }

    /**
     * Appends the run that starts at {@code start} to the open batch, as adjacent frames, and returns how many messages it had.
     *
     * @param roomEnd no message may start here or later
     */
    int append(Ring in, long start, long end, long roomEnd) {
        UnsafeBuffer requests = in.buffer();
        UnsafeBuffer terms = appender.buffer();
        long first = appender.position();
        int firstFrame = appender.payloadOffset(first) - Frame.HEADER_BYTES;
        // A frame is shorter than its request, so one bound on the requests keeps the frames within the batch and the
        // room too.
        long roomBytes = Math.min(appender.roomInBatch(), Math.max(first, roomEnd) - first);
        int at = in.offset(start);
        int stop = at + (int) Math.min(roomBytes, Math.min(end - start, in.capacity() - at));
        int frame = firstFrame;
        int count = 0;
        while (at + Request.HEADER_BYTES <= stop) {
            int word = requests.getInt(at);
            int payloadBytes = Frame.payloadBytesOf(word);
            int id = Frame.client(requests, at);
            long seq = Frame.seq(requests, at);
            ClientRecord client = clients.get(id);
            if (!Request.isMessage(Frame.typeOf(word))
                    || at + Request.bytes(payloadBytes) > stop
                    || client == null
                    || !client.isNextOfSoleHolder(seq, requests.getLong(at + Request.TOKEN), history)) {
                break;
            }
            Frame.putHeader(terms, frame, Request.frameType(Frame.typeOf(word)), id, seq, payloadBytes);
            terms.putBytes(frame + Frame.HEADER_BYTES, requests, at + Request.HEADER_BYTES, payloadBytes);
            clients.onMessage(client, seq, first + frame - firstFrame);
            at += Request.bytes(payloadBytes);
            frame += Frame.bytes(payloadBytes);
            count++;
        }
        appender.onMessagesPlaced(count, frame - firstFrame);
        return count;
    }
}
