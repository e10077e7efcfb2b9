package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.os.Libcrypto;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What one wire sends to another, with every datagram passing through the test's hands. */
class EncryptionTest {
    private static final String ORDER = "buy 100 at 25.10";
    private static final long GENERATION = 1L << TrafficKeys.GENERATION_SHIFT;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Secret secret = Secret.random(random);
    private final SharedKey shared = new SharedKey(secret);
    private final Wire sender = wire(random::nextLong);
    private final Wire receiver = wire(random::nextLong);
    private final SessionKey client = SessionKey.ofSession(sender, secret, false);
    private final SessionKey server = SessionKey.ofSession(receiver, secret, true);
    private int keysSet;

    @Test
    void sameDatagramSentTwiceLooksDifferentAndShowsNoPayload() {
        List<byte[]> sent = List.of(order(client), order(client), order(sender), order(sender));

        assertThat(sent).map(EncryptionTest::text).noneMatch(it -> it.contains(ORDER));
        assertThat(sent).map(it -> text(it).substring(24, 56)).doesNotHaveDuplicates();
    }

    @Test
    void sessionTakesEachDatagramOnceInAnyOrderAndNoneOfItsOwn() {
        byte[] first = order(client);
        byte[] second = order(client);

        assertThat(List.of(second, first, second, first))
                .map(it -> accepts(it, server))
                .containsExactly(true, true, false, false);
        assertThat(receiver.isReplay()).isTrue();
        assertThat(accepts(order(client), client)).isFalse();
        assertThat(receiver.isReplay()).isFalse();
    }

    @Test
    void datagramThatHasLeftTheWindowIsNotTakenAgain() {
        byte[] first = order(client);
        assertThat(accepts(first, server)).isTrue();
        for (int i = 0; i < 20_000; i++) {
            assertThat(accepts(order(client), server)).isTrue();
        }

        assertThat(accepts(first, server)).isFalse();
    }

    @Test
    void noAlteredOrShortenedDatagramIsTakenNorMovesTheWindow() {
        byte[] inSession = order(client);
        byte[] salted = order(sender);

        forEachAlteration(
                inSession, altered -> assertThat(accepts(altered, server)).isFalse());
        forEachAlteration(salted, altered -> assertThat(accepts(altered)).isFalse());

        assertThat(accepts(inSession, server)).isTrue();
        assertThat(accepts(salted)).isTrue();
    }

    @Test
    void keyChangesAtItsLimitWithNoWordAndOvertakenDatagramsStillCount() {
        while (client.nextNumber() < GENERATION - 1) {
            long _ = client.encryptor.take();
        }
        byte[] last = order(client);
        keysSet = 0;
        byte[] next = order(client);

        assertThat(keysSet).isOne();
        assertThat(List.of(next, last)).allMatch(it -> accepts(it, server));
    }

    @Test
    void forgedSaltsAndGenerationsDisplaceNoKeyThatIsInUse() {
        assertThat(accepts(order(sender)) && accepts(order(client), server)).isTrue();
        for (int i = 1; i <= 200; i++) {
            byte[] salted = order(sender);
            salted[salted.length - 1] ^= (byte) i;
            byte[] numbered = order(client);
            numbered[14] ^= (byte) i;
            assertThat(accepts(salted) || accepts(numbered, server)).isFalse();
        }
        keysSet = 0;

        assertThat(accepts(order(sender)) && accepts(order(client), server)).isTrue();
        assertThat(keysSet).isZero();
    }

    @Test
    void lateMemberOfAGroupTakesNothingFromBeforeItsInvitation() {
        SessionKey group = SessionKey.ofGroupSender(sender, Secret.random(new SplittableRandom(2)));
        byte[] earlier = order(group);
        SessionKey member =
                SessionKey.ofGroupMember(receiver, Secret.random(new SplittableRandom(2)), group.nextNumber());

        assertThat(accepts(earlier, member)).isFalse();
        assertThat(accepts(order(group), member)).isTrue();
    }

    @Test
    void datagramThatIsNotMarkedAsProtectedIsNotOpened() {
        byte[] datagram = order(sender);
        assertThat(opens(datagram)).isTrue();

        datagram[Wire.HEADER_BYTES - 1] &= Byte.MAX_VALUE;

        assertThat(opens(datagram)).isFalse();
    }

    private static void forEachAlteration(byte[] datagram, Consumer<byte[]> check) {
        for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
            byte[] altered = datagram.clone();
            altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            check.accept(altered);
            check.accept(Arrays.copyOf(datagram, bit / Byte.SIZE));
        }
    }

    private byte[] order(SessionKey key) {
        Link link = beginOrder(sender);
        sender.send(link, 0, key);
        return link.last;
    }

    private byte[] order(Wire from) {
        Link link = beginOrder(from);
        from.send(link, 0, shared);
        return link.last;
    }

    private static Link beginOrder(Wire wire) {
        wire.begin(new SupplyEncoder());
        wire.out().putStringWithoutLengthAscii(wire.extend(ORDER.length()), ORDER);
        return new Link(1);
    }

    private boolean accepts(byte[] datagram, SessionKey key) {
        return opens(datagram) && receiver.authenticate(key) && holdsOrder();
    }

    private boolean accepts(byte[] datagram) {
        return opens(datagram) && receiver.authenticate(shared) && holdsOrder();
    }

    private boolean opens(byte[] datagram) {
        return receiver.open(new UnsafeBuffer(datagram), 0, datagram.length) != Wire.MALFORMED;
    }

    private boolean holdsOrder() {
        assertThat(receiver.read(new SupplyDecoder())).isTrue();
        assertThat(receiver.in().getStringWithoutLengthAscii(receiver.restOffset(), receiver.restBytes()))
                .isEqualTo(ORDER);
        return true;
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    private Wire wire(LongSupplier entropy) {
        return new Wire(new Encryption(CountingCipher::new, entropy), Wire.USUAL_DATAGRAM_BYTES, VersionRange.CURRENT);
    }

    private final class CountingCipher implements AesGcm {
        private final AesGcm cipher = Libcrypto.newCipher();

        @Override
        public void setKey(byte[] key) {
            keysSet++;
            cipher.setKey(key);
        }

        @Override
        public void encrypt(
                int start, long end, DirectBuffer from, int clearBytes, int length, MutableDirectBuffer to) {
            cipher.encrypt(start, end, from, clearBytes, length, to);
        }

        @Override
        public boolean decrypt(
                int start,
                long end,
                DirectBuffer from,
                int offset,
                int clearBytes,
                int length,
                MutableDirectBuffer to) {
            return cipher.decrypt(start, end, from, offset, clearBytes, length, to);
        }
    }
}
