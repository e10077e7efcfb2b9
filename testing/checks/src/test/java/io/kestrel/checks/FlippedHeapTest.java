package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Geometry;
import java.lang.reflect.Field;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit flips in a node's heap, as it may in memory that corrects no errors. */
class FlippedHeapTest {
    @ParameterizedTest
    @ValueSource(strings = {"revocations.keys", "epochs.starts"})
    void tableThatHasChangedGoesIntoNoCheckpoint(String table) throws ReflectiveOperationException {
        ReplicatedState replicatedState = new ReplicatedState(42, new Geometry(1 << 20, 1 << 18));
        replicatedState.onBatch(1, 0);
        replicatedState.onRevocation(77, 64);
        UnsafeBuffer checkpoint = new UnsafeBuffer(new byte[1024]);
        replicatedState.writeCheckpoint(checkpoint, 0);

        LongArrayList words = (LongArrayList) Fields.get(replicatedState, table);
        words.setLong(0, words.getLong(0) ^ 8);

        assertThatThrownBy(() -> replicatedState.writeCheckpoint(checkpoint, 0))
                .hasMessageContaining("has changed in this node's memory");
    }

    @Test
    @Assumption("Sound memory")
    void leaderWhoseRecordOfAFollowerHasChangedAcknowledgesNothingAlone() throws ReflectiveOperationException {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(100 * MS);
        int leader = rig.leader();
        rig.programs[(leader + 1) % Rig.NODES].kill();
        rig.programs[(leader + 2) % Rig.NODES].kill();

        Object follower = ((Object[]) Fields.get(rig.nodes[leader], "consensusWorker.roles.leader.quorum.peers"))
                [(leader + 1) % Rig.NODES];
        Field durable = Fields.field(follower, "durable");
        durable.setLong(follower, durable.getLong(follower) ^ 1L << 20);
        sender.offer();
        rig.world.runFor(SECOND);

        assertThat(sender.positions).hasSize(1);
    }
}
