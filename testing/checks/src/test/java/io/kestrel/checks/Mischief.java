package io.kestrel.checks;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import io.kestrel.log.Frame;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Wire;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Turns a fuzzer's bytes into datagrams and numbers that are nearly right, which get further than random ones. */
final class Mischief {
    private static final int MAX_ACTS = 48;

    private final FuzzedDataProvider data;
    private final Rig rig;
    private int acts;

    Mischief(FuzzedDataProvider data, Rig rig) {
        this.data = data;
        this.rig = rig;
    }

    /** Lets a moment pass, and says whether the input holds another act. */
    boolean goesOn() {
        rig.world.runFor(data.consumeInt(0, 3) * 200L * World.US);
        return data.remainingBytes() > 0 && acts++ < MAX_ACTS;
    }

    /** Small, near the end of the log, near a limit of its type, or anything. */
    long number() {
        int kind = data.consumeInt(0, 7);
        long near = data.consumeByte();
        return switch (kind) {
            case 0, 1 -> near & 7;
            case 2 -> near * Frame.ALIGNMENT;
            case 3 -> rig.nodes[0].state().commit() + near * Frame.ALIGNMENT;
            case 4 -> (1L << data.consumeInt(0, 63)) + near;
            case 5 -> Long.MAX_VALUE + near * 64;
            case 6 -> Integer.MAX_VALUE + near;
            default -> data.consumeLong();
        };
    }

    /** Begins a datagram of one of those kinds, with that first word and whatever else the input says. */
    void compose(Wire wire, long firstWord, MessageEncoderFlyweight... kinds) {
        MessageEncoderFlyweight kind = data.pickValue(kinds);
        boolean cutShort = data.consumeInt(0, 15) == 15;
        wire.begin(kind);
        wire.out().setMemory(Wire.HEADER_BYTES, kind.sbeBlockLength(), (byte) 0);
        fill(wire.out(), Wire.HEADER_BYTES + Long.BYTES, Math.min(kind.sbeBlockLength(), 64) - Long.BYTES);
        wire.out().putLong(Wire.HEADER_BYTES, firstWord);
        int trailing = cutShort ? -data.consumeInt(0, kind.sbeBlockLength()) : data.consumeInt(0, 96);
        fill(wire.out(), wire.extend(trailing), trailing);
    }

    /** With numbers of 8 or 4 bytes, and then single bytes. */
    void fill(MutableDirectBuffer buffer, int offset, int length) {
        for (int at = offset; at < offset + length; ) {
            int left = offset + length - at;
            if (left >= Long.BYTES && !data.consumeBoolean()) {
                buffer.putLong(at, number());
                at += Long.BYTES;
            } else if (left >= Integer.BYTES && !data.consumeBoolean()) {
                buffer.putInt(at, (int) number());
                at += Integer.BYTES;
            } else {
                buffer.putByte(at++, data.consumeByte());
            }
        }
    }

    /** Now and then, the input's own bytes, with no seal. */
    void maybeSendRaw(long from, long to) {
        if (data.consumeInt(0, 7) == 7) {
            rig.fabric.deliver(new Datagram(from, to, data.consumeBytes(data.consumeInt(0, 100))), 0);
        }
    }
}
