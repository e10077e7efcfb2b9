package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.Place;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stream is longer than the term buffers, so the first answers come from the disk and the last from memory. */
class SeekerTest {
    @TempDir
    Path folder;

    private Archive archive;
    private Seeker seeker;

    @BeforeEach
    void write() {
        archive = new Archive(folder);
        archive.commitUntil(6L * Archive.SEGMENT + 100);
        seeker = new Seeker(archive.reader, archive.memory);
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void everyMessageIsFoundByNumberPositionAndTime() {
        for (int number = 1; number <= archive.positions.size(); number++) {
            long position = archive.positions.get(number - 1);
            Place place = seeker.find(From.number(number));

            assertThat(place).isEqualTo(new Place(Place.Result.FOUND, place.batch(), position));
            assertThat(seeker.find(From.position(position))).isEqualTo(place);
            assertThat(result(From.position(position + Frame.bytes(Archive.PAYLOAD_BYTES))))
                    .isEqualTo(Place.Result.FOUND);
            assertThat(result(From.position(position + 8))).isEqualTo(Place.Result.NOT_A_MESSAGE);
            long byTime = seeker.find(new From(From.Kind.TIME, 10L * number)).position();
            assertThat(byTime).isBetween(number == 1 ? 0 : archive.positions.get(number - 2) + 1, position);
        }
    }

    @Test
    void theEndIsFoundAndWhatIsUncommittedIsAhead() {
        long commit = archive.end();
        long next = archive.positions.size() + 1L;
        archive.append();
        archive.append();

        assertThat(seeker.find(From.number(next))).isEqualTo(Place.at(commit));
        assertThat(seeker.find(From.position(commit))).isEqualTo(Place.at(commit));
        assertThat(result(From.number(next + 1))).isEqualTo(Place.Result.AHEAD);
        assertThat(result(From.position(archive.positions.getLast()))).isEqualTo(Place.Result.AHEAD);
    }

    @Test
    void whatHasExpiredIsSaidToHaveWithTheOldestPositionKept() {
        archive.segments.expireBefore(Archive.SEGMENT, 0);

        long expired = archive.positions.stream()
                .filter(position -> position < Archive.SEGMENT)
                .count();
        assertThat(seeker.find(From.number(1))).isEqualTo(Place.expired(Archive.SEGMENT, expired));
        assertThat(List.of(From.position(0), new From(From.Kind.TIME, 10)))
                .map(seeker::find)
                .containsOnly(Place.failure(Place.Result.EXPIRED, Archive.SEGMENT));
        assertThat(seeker.find(From.START)).isEqualTo(Place.at(Archive.SEGMENT));
    }

    @Test
    void damagedStrideGivesNoAnswerAndIsReported() throws IOException {
        long position = archive.positions.getFirst();
        Archive.flipBit(folder.resolve(Segments.name(0)), position + 100);

        assertThat(result(From.position(position))).isEqualTo(Place.Result.UNAVAILABLE);
        assertThat(archive.segments.damaged()).containsExactly(0L);
    }

    @Test
    void timeAndNumberAreFoundInAStrideBetweenAnyTwoHoles() {
        int strideBytes = Archive.GEOMETRY.strideBytes();
        archive.commitUntil(12L * Archive.SEGMENT);
        for (long at = 0; at < archive.terms.floor(); at += strideBytes) {
            long sound = at;
            long position = archive.positions.stream()
                    .filter(each -> each > sound)
                    .toList()
                    .get(1);
            int number = archive.positions.indexOf(position) + 1;
            Seeker amongHoles = new Seeker(
                    new StreamReader(archive.terms, new OneStride(archive.segments, sound), archive.geometry),
                    archive.memory);
            for (From from : List.of(From.number(number), new From(From.Kind.TIME, 10L * number))) {
                assertThat(amongHoles.find(from)).isEqualTo(seeker.find(from));
            }
        }
    }

    /** Every other stride is missing. */
    private record OneStride(StrideSource all, long sound) implements StrideSource {
        @Override
        public long oldest() {
            return 0;
        }

        @Override
        public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
            return stride == sound && all.read(stride, into, pieceBytes);
        }

        @Override
        public boolean isMissing(long stride) {
            return stride != sound;
        }

        @Override
        public void onDamage(long stride) {}
    }

    private Place.Result result(From from) {
        return seeker.find(from).result();
    }
}
