package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay rests while its place expires. The test itself polls it. */
class OvertakenReaderTest implements Subscriber.Handler {
    private final Disaster disaster = new Disaster(1, 3, false);
    private final Machine machine = disaster.fabric.addMachine();
    private final List<String> notices = new ArrayList<>();
    private Subscriber reader;
    private long lastSeq;

    @BeforeEach
    void expireItsPlace() {
        disaster.stopRelayThatWouldRevealARollback();
        disaster.writer(1).publish(3000).program.kill();
        Host host = machine.start("reader").host();
        reader = new Subscriber(
                host,
                host.networks().get(),
                disaster.cluster,
                disaster.key(Grant.Role.SUBSCRIBE, 0),
                From.START,
                Subscriber.Options.DEFAULTS);
        disaster.await("it has begun", () -> reader.poll(this) >= 0 && lastSeq > 0);
        new ExpiryOperator(disaster).expireBefore(20L * Rig.SEGMENT_BYTES);
        disaster.world.runFor(SECOND);
    }

    @Test
    void readerIsToldOfTheExpiryAndOfNoOutageBeforeIt() {
        assertThatThrownBy(() -> pollFor(2 * SECOND)).isInstanceOf(ExpiredException.class);
        assertThat(notices).isEmpty();
    }

    @Test
    void readerWhoseSourcesKeepFallingSilentIsNeverToldToLookForAMemberThatIsDown() {
        for (int round = 0; round < 8; round++) {
            pollFor(500 * MS);
            disaster.sites.forEach(site -> disaster.fabric.cut(site.host, machine));
            pollFor(400 * MS);
            disaster.sites.forEach(site -> disaster.fabric.mend(site.host, machine));
        }
        pollFor(500 * MS);

        assertThat(reader.whyNoSource()).contains("has expired");
        assertThatThrownBy(() -> pollFor(2 * SECOND)).isInstanceOf(ExpiredException.class);
        assertThat(notices).isNotEmpty().noneMatch(notice -> notice.contains("is down"));
    }

    @Override
    public void onMessage(Message message) {
        assertThat(message.seq()).isEqualTo(++lastSeq);
    }

    @Override
    public void onSourceLost(long position) {
        notices.add(reader.whyNoSource());
    }

    private void pollFor(long durationNs) {
        for (long endNs = disaster.world.nowNs() + durationNs; disaster.world.nowNs() < endNs; ) {
            reader.poll(this);
            disaster.world.runFor(MS);
        }
    }
}
