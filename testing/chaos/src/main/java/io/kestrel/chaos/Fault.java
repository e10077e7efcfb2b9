package io.kestrel.chaos;

import java.util.Locale;
import java.util.function.Consumer;

/** The episodes of a run. Each starts on a healthy cluster, and {@link Round} restores all that it leaves undone. */
public enum Fault {
    KILL_LEADER(scene -> new ProcessFaults(scene).killLeader()),
    KILL_MINORITY(scene -> new ProcessFaults(scene).killMinority()),
    KILL_MAJORITY(scene -> new ProcessFaults(scene).killMajority()),
    KILL_ALL(scene -> new ProcessFaults(scene).killAll()),
    REBOOT_MINORITY(scene -> new ProcessFaults(scene).rebootMinority()),
    REBOOT_WHILE_OTHERS_ARE_DOWN(scene -> new ProcessFaults(scene).rebootWhileOthersAreDown()),
    REBOOT_ALL(scene -> new ProcessFaults(scene).rebootAll()),
    PAUSE_LEADER_300MS(scene -> new ProcessFaults(scene).pauseLeader()),
    PAUSE_MINORITY(scene -> new ProcessFaults(scene).pauseMinority()),
    PAUSE_MAJORITY(scene -> new ProcessFaults(scene).pauseMajority()),
    STOP_LEADER(scene -> new ProcessFaults(scene).stopLeader()),
    STEP_DOWN(scene -> new ProcessFaults(scene).stepDown()),
    ISOLATE_LEADER(scene -> new NetworkFaults(scene).isolateLeader()),
    PARTITION(scene -> new NetworkFaults(scene).partition()),
    PARTITION_ONE_WAY(scene -> new NetworkFaults(scene).oneWay()),
    PARTITION_PARTIAL(scene -> new NetworkFaults(scene).partial()),
    PARTITION_ALL(scene -> new NetworkFaults(scene).splitAll()),
    FLAP(scene -> new NetworkFaults(scene).flap()),
    WIPE(scene -> new DiskFaults(scene).wipe()),
    OLD_COPY(scene -> new DiskFaults(scene).oldCopy()),
    FORGET_WHILE_HOLDERS_ARE_AWAY(scene -> new DiskFaults(scene).forgetWhileHoldersAreAway()),
    KILL_IN_RECOVERY(scene -> new DiskFaults(scene).killInRecovery()),
    DAMAGE_TAIL(scene -> new DiskFaults(scene).damageTail()),
    DAMAGE_ARCHIVE(scene -> new DiskFaults(scene).damageArchive()),
    DAMAGE_BALLOT(scene -> new DiskFaults(scene).damageBallot()),
    KILL_PUBLISHER(scene -> new ClientFaults(scene).killPublisher()),
    RUNAWAY_AND_STALLED_CLIENTS(scene -> new ClientFaults(scene).runAwayFromStalledSubscribers()),
    LOSE_RELAY(scene -> new ClientFaults(scene).loseRelay()),
    MAYHEM(scene -> new Mayhem(scene).run());

    @SuppressWarnings("ImmutableEnumChecker") // the lambdas capture nothing
    final Consumer<Scene> script;

    Fault(Consumer<Scene> script) {
        this.script = script;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
