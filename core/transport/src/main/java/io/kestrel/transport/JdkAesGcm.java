package io.kestrel.transport;

import io.kestrel.log.Algorithms;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The JDK's AES-GCM. It works on any host, but allocates about 1 KB for each message: see journal/choosing-a-cipher.md. */
public final class JdkAesGcm implements AesGcm {
    /** The JDK is quickest with arrays, and makes a copy if its input and output are the same one. */
    private static final class Scratch {
        final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
        byte[] in = {};
        byte[] out = {};
    }

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final Cipher cipher = Algorithms.require(() -> Cipher.getInstance("AES/GCM/NoPadding"));
    private SecretKeySpec key;

    @Override
    public void setKey(byte[] bytes) {
        key = new SecretKeySpec(bytes, "AES");
    }

    @Override
    public void encrypt(
            int nonceStart, long nonceEnd, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
        boolean _ = run(Cipher.ENCRYPT_MODE, nonceStart, nonceEnd, from, 0, clearBytes, length, to);
    }

    @Override
    public boolean decrypt(
            int nonceStart,
            long nonceEnd,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int length,
            MutableDirectBuffer to) {
        return run(Cipher.DECRYPT_MODE, nonceStart, nonceEnd, from, offset, clearBytes, length + TAG_BYTES, to);
    }

    private boolean run(
            int mode,
            int nonceStart,
            long nonceEnd,
            DirectBuffer from,
            int offset,
            int clearBytes,
            int inBytes,
            MutableDirectBuffer to) {
        Scratch scratch = SCRATCH.get();
        if (scratch.in.length < inBytes) {
            scratch.in = new byte[inBytes];
            scratch.out = new byte[inBytes + TAG_BYTES];
        }
        from.getBytes(offset, scratch.in, 0, inBytes);
        scratch.nonce.putInt(0, nonceStart).putLong(Integer.BYTES, nonceEnd);
        try {
            cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, scratch.nonce.array()));
            cipher.updateAAD(scratch.in, 0, clearBytes);
            int outBytes = cipher.doFinal(scratch.in, clearBytes, inBytes - clearBytes, scratch.out, 0);
            to.putBytes(clearBytes, scratch.out, 0, outBytes);
            return true;
        } catch (AEADBadTagException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
