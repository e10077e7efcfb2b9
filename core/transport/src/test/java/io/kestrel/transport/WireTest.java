package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.ClusterVersion;
import io.kestrel.log.History;
import io.kestrel.transport.wire.AccountEncoder;
import io.kestrel.transport.wire.AnnouncementEncoder;
import io.kestrel.transport.wire.ChallengeEncoder;
import io.kestrel.transport.wire.HelloEncoder;
import io.kestrel.transport.wire.InquiryEncoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import io.kestrel.transport.wire.OfferEncoder;
import io.kestrel.transport.wire.QueryEncoder;
import io.kestrel.transport.wire.ReferralEncoder;
import io.kestrel.transport.wire.StateEncoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import io.kestrel.transport.wire.TicketEncoder;
import io.kestrel.transport.wire.TicketRequestEncoder;
import io.kestrel.transport.wire.WelcomeEncoder;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** How datagrams of other versions are read. A {@code Supply} with a longer or shorter block stands for a message that has grown. */
class WireTest {
    private static final int NOW = VersionRange.CURRENT.newest();
    private static final long TRAILING_WORD = 0x0123_4567_89AB_CDEFL;

    private final Encryption encryption = new Encryption(JdkAesGcm::new, new SplittableRandom(2)::nextLong);
    private final SharedKey key = new SharedKey(Secret.random(new SplittableRandom(1)));
    private final Wire present = new Wire(encryption, 1472, new VersionRange(NOW, NOW));
    private final Wire next = new Wire(encryption, 1472, new VersionRange(NOW, NOW + 1));
    private final SupplyDecoder supply = new SupplyDecoder();

    @Test
    void newestClusterVersionIsTheSchemasVersion() {
        assertThat(ClusterVersion.NEWEST).isEqualTo(VersionRange.CURRENT.newest());
    }

    @Test
    void readerSkipsTheFieldsOfALaterVersionAndFindsTheTrailingBytesAfterThem() {
        beginSupply(next, SupplyEncoder.BLOCK_LENGTH + 12);

        assertThat(deliver(next, present)).isEqualTo(SupplyDecoder.TEMPLATE_ID);

        assertThat(present.read(supply)).isTrue();
        assertThat(supply.position()).isEqualTo(4096);
        assertThat(present.restBytes()).isEqualTo(Long.BYTES);
        assertThat(present.in().getLong(present.restOffset())).isEqualTo(TRAILING_WORD);
        assertThat(present.commonVersion()).isEqualTo(NOW);
    }

    @Test
    void fieldThatAnOlderSenderLacksIsNotReadFromItsTrailingBytes() {
        beginSupply(present, SupplyEncoder.committedNsEncodingOffset());

        deliver(present, next);

        assertThat(next.read(supply)).isTrue();
        assertThat(supply.actingVersion()).isEqualTo(NOW);
        assertThat(supply.position()).isEqualTo(4096);
        assertThat(supply.committedNs()).isZero();
        assertThat(next.in().getLong(next.restOffset())).isEqualTo(TRAILING_WORD);
        assertThat(next.commonVersion()).isEqualTo(NOW);
    }

    @Test
    void blockThatIsTooShortForItsVersionIsMalformed() {
        beginSupply(present, SupplyEncoder.committedNsEncodingOffset());

        deliver(present, present);

        assertThat(present.read(supply)).isFalse();
    }

    @Test
    void blockThatIsLongerThanItsDatagramIsMalformed() {
        beginSupply(next, SupplyEncoder.BLOCK_LENGTH);
        new MessageHeaderEncoder().wrap(next.out(), 0).blockLength(SupplyEncoder.BLOCK_LENGTH + Long.BYTES + 1);

        deliver(next, present);

        assertThat(present.read(supply)).isFalse();
    }

    @Test
    void datagramWithAMandatoryPartOfALaterVersionIsRefusedByOlderReadersOnly() {
        beginSupply(next, SupplyEncoder.BLOCK_LENGTH + 12);
        next.requireVersion(NOW + 1);

        assertThat(deliver(next, present)).isEqualTo(Wire.MALFORMED);
        assertThat(deliver(next, next)).isEqualTo(SupplyDecoder.TEMPLATE_ID);
    }

    @Test
    void fieldThatTheSenderDoesNotSetIsZeroWhateverItSentBefore() {
        present.begin(new SupplyEncoder()).committedNs(-1);
        beginSupply(present, SupplyEncoder.BLOCK_LENGTH);

        deliver(present, present);

        assertThat(present.read(supply)).isTrue();
        assertThat(supply.committedNs()).isZero();
    }

    /** Otherwise a forged source address would make a server amplify traffic. */
    @Test
    void noAnswerIsLongerThanTheRequestThatDrawsIt() {
        assertThat(List.of(ChallengeEncoder.BLOCK_LENGTH, WelcomeEncoder.BLOCK_LENGTH, ReferralEncoder.BLOCK_LENGTH))
                .allMatch(bytes -> bytes <= HelloEncoder.BLOCK_LENGTH);
        assertThat(TicketEncoder.BLOCK_LENGTH + Secret.WRAPPED_BYTES)
                .isLessThanOrEqualTo(TicketRequestEncoder.BLOCK_LENGTH);
        assertThat(StateEncoder.BLOCK_LENGTH + Wire.SALT_BYTES).isLessThanOrEqualTo(InquiryEncoder.BLOCK_LENGTH);
        assertThat(AccountEncoder.BLOCK_LENGTH).isLessThanOrEqualTo(QueryEncoder.BLOCK_LENGTH);
    }

    @Test
    void longestMessagesFitTheLeastMtu() {
        Wire narrow = new Wire(present.agreeOn(0));

        narrow.begin(new AnnouncementEncoder());
        assertThat(narrow.room()).isGreaterThanOrEqualTo(History.MAX_BYTES + Wire.TRAILER_BYTES);
        narrow.begin(new OfferEncoder());
        assertThat(narrow.room()).isGreaterThanOrEqualTo(History.MAX_BYTES + Feeds.MAX_HOPS * Integer.BYTES);
        narrow.begin(new InquiryEncoder());
        assertThat(narrow.room()).isNotNegative();
        narrow.begin(new QueryEncoder());
        assertThat(narrow.room()).isGreaterThanOrEqualTo(Wire.SALT_BYTES);
    }

    private static void beginSupply(Wire wire, int blockBytes) {
        wire.begin(new SupplyEncoder()).session(5).position(4096);
        new MessageHeaderEncoder().wrap(wire.out(), 0).blockLength(blockBytes);
        wire.extend(blockBytes - SupplyEncoder.BLOCK_LENGTH);
        wire.out().putLong(wire.extend(Long.BYTES), TRAILING_WORD);
    }

    private int deliver(Wire sender, Wire reader) {
        Link link = new Link(1);
        sender.send(link, 0, key);
        int type = reader.open(new UnsafeBuffer(link.last), 0, link.last.length);
        assertThat(type == Wire.MALFORMED || reader.authenticate(key)).isTrue();
        return type;
    }
}
