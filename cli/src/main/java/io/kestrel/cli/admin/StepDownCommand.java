package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "step-down",
        description = "Hand leadership over, and wait until the new leader is confirmed. Needs an admin key.",
        footer = {"", "Example:", "  kestrel step-down --to 2"})
public final class StepDownCommand implements Runnable {
    private static final int MAX_ELECTIONS = 3;
    private static final int ANY = -1;

    @Mixin
    ClientOptions client;

    @Option(names = "--to", paramLabel = "N", description = "The next leader. Default: the leader chooses.")
    Integer to;

    @Option(names = "--timeout", paramLabel = "TIME", defaultValue = "5s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        int successor = to == null ? ANY : client.member("--to", to);
        Operator operator = client.operator();
        NodeState before = operator.requireLeader(timeout);
        NodeState after = before.node() == successor ? before : handOver(operator, before, successor);
        output.print(
                "Node " + after.node() + " leads, in epoch " + after.epoch() + ".",
                Output.object().put("leader", after.node()).put("epoch", after.epoch()));
    }

    /** On a busy host another node may win the election, and is then asked in its turn. */
    private NodeState handOver(Operator operator, NodeState before, int successor) {
        NodeState leader = before;
        for (int election = 0; election < MAX_ELECTIONS; election++) {
            leader = nextLeader(operator, leader, successor);
            if (successor == ANY ? leader.node() != before.node() : leader.node() == successor) {
                return leader;
            }
        }
        throw new KestrelException("The hand-over failed, and node " + leader.node()
                + " leads; check with `kestrel status` that the successor is an up-to-date follower.");
    }

    private NodeState nextLeader(Operator operator, NodeState before, int successor) {
        operator.command(connection -> connection.stepDown(before.epoch(), successor), timeout);
        return operator.survey(
                        answers -> answers.leader()
                                .filter(leader -> leader.epoch() > before.epoch())
                                .isPresent(),
                        timeout)
                .leader()
                .orElseThrow(() -> new KestrelException("No new leader was confirmed in time; see `kestrel status`."));
    }
}
