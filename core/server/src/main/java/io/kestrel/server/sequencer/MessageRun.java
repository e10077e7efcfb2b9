package io.kestrel.server.sequencer;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ClientTable;
import io.kestrel.log.Appender;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.transport.Request;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The sequencer's inner loop. It appends a run of ordinary requests: new messages, each the next of a client ID that a single
 * publisher holds. It stops at anything else, which is left to the {@link RequestProcessor}.
 */
record MessageRun(ClientTable clients, Appender appender, long history) {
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
        requests.boundsCheck(at, stop - at);
        terms.boundsCheck(firstFrame, stop - at);

        // With the launcher's flags the compiler would check the bounds, and load these four, for every word.
        byte[] requestArray = requests.byteArray();
        byte[] termArray = terms.byteArray();
        long request = requests.addressOffset() + at;
        long frames = terms.addressOffset() + firstFrame;
        int leftBytes = stop - at;
        int placedBytes = 0;
        int count = 0;
        while (leftBytes >= Request.HEADER_BYTES) {
            int word = UnsafeApi.getInt(requestArray, request);
            int payloadBytes = Frame.payloadBytesOf(word);
            int frameBytes = Frame.bytes(payloadBytes);
            int requestBytes = frameBytes + Request.HEADER_BYTES - Frame.HEADER_BYTES;
            int id = UnsafeApi.getInt(requestArray, request + Frame.CLIENT);
            long seq = UnsafeApi.getLong(requestArray, request + Frame.SEQ);
            long token = UnsafeApi.getLong(requestArray, request + Request.TOKEN);
            ClientRecord client = clients.get(id);
            if (!Request.isMessage(Frame.typeOf(word))
                    || requestBytes > leftBytes
                    || payloadBytes > Geometry.MAX_NEW_BYTES
                    || client == null
                    || !client.isNextOfSoleHolder(seq, token, history)) {
                break;
            }
            clients.onMessage(client, seq, first + placedBytes);
            long frame = frames + placedBytes;
            UnsafeApi.putLong(termArray, frame + frameBytes - Long.BYTES, 0);
            UnsafeApi.putInt(termArray, frame, Frame.word(Request.frameType(Frame.typeOf(word)), payloadBytes));
            UnsafeApi.putInt(termArray, frame + Frame.CLIENT, id);
            UnsafeApi.putLong(termArray, frame + Frame.SEQ, seq);
            UnsafeApi.copyMemory(
                    requestArray, request + Request.HEADER_BYTES, termArray, frame + Frame.HEADER_BYTES, payloadBytes);
            request += requestBytes;
            leftBytes -= requestBytes;
            placedBytes += frameBytes;
            count++;
        }
        appender.onMessagesPlaced(count, placedBytes);
        return count;
    }
}
