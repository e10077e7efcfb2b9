package io.kestrel.checks;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** A plain client on a host of its own, which can be cut off from a {@link Rig}. */
final class Desk {
    final PlainClient client;
    final Key key;

    private final Rig rig;
    private final Machine host;

    Desk(Rig rig, long timeoutNs) {
        this.rig = rig;
        this.host = rig.fabric.addMachine();
        Program program = host.start("desk");
        this.key = rig.key(Grant.Role.PUBLISH, 1, 9);
        this.client = new PlainClient(program, rig.cluster, key, timeoutNs);
    }

    static byte[] message(String text) {
        return String.format("%-" + Sender.PAYLOAD_BYTES + "s", text).getBytes(StandardCharsets.US_ASCII);
    }

    Desk cutOff() {
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        return this;
    }

    /** Its requests reach that node, but the answers are lost. */
    void deafenTo(int node) {
        rig.fabric.cut(rig.hosts.get(node), host);
    }

    void hear(int node) {
        rig.fabric.mend(rig.hosts.get(node), host);
    }

    void mend() {
        rig.hosts.forEach(node -> rig.fabric.mend(host, node));
    }

    Caller awaitOpen(Caller gateway) {
        rig.await("it is open", gateway::hasOpened);
        return gateway;
    }

    Outcome publish(Caller gateway, String text) {
        return publish(gateway, Outcome.NO_SEQ, text);
    }

    Outcome publish(Caller gateway, long seq, String text) {
        gateway.publish(seq, message(text));
        return awaitLast(gateway);
    }

    Outcome awaitLast(Caller gateway) {
        CompletableFuture<Outcome> outcome = gateway.outcomes.getLast();
        rig.await("it has its outcome", outcome::isDone);
        return outcome.join();
    }
}
