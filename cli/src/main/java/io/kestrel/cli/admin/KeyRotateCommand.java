package io.kestrel.cli.admin;

import io.kestrel.cli.census.ListingClient;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.monitor.ReaderSurvey;
import io.kestrel.cli.process.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.OutdatedClient;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rotate",
        description = "Change the nodes' key while the cluster runs, in three steps.",
        footer = {
            "",
            "A step checks that the one before has reached every node, and rewrites",
            "node.key. Copy that to each node in turn, and restart it. Without a step, this",
            "only says how far the change has got. See docs/runbook.md#change-the-nodes-key.",
            "",
            "Example:",
            "  kestrel key rotate start"
        })
final class KeyRotateCommand implements Runnable {
    enum Step {
        START,
        SWITCH,
        FINISH
    }

    @Mixin
    ClusterOption cluster;

    @Option(names = "--key", paramLabel = "FILE", description = "The nodes' key. Default: beside the cluster file.")
    Path nodeKeyFile;

    @Parameters(
            arity = "0..1",
            paramLabel = "STEP",
            description = "start: accept a new secret too. switch: use it. finish: refuse the old one.")
    Step step;

    /**
     * Lets a rotation go on while a node is down. Off, because a node that misses two steps hears no peer. Turn it on if you will give
     * that node the latest key before it starts. See journal/switches.md.
     */
    @Option(
            names = "--without",
            paramLabel = "N",
            split = ",",
            description = "Nodes that are down, and will get the latest node.key before they start.")
    List<Integer> absent = List.of();

    /**
     * Retires the old key without waiting for every client. Off, because clients with old keys are locked out. Turn it on when those
     * that are listed may be, as after a leak. See journal/changing-keys.md.
     */
    @Option(names = "--shut-out", description = "Finish although old keys are in use, or have not been renewed.")
    boolean mayShutOut;

    @Option(names = "--timeout", paramLabel = "TIME", defaultValue = "5s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Mixin
    Output output;

    @Override
    public void run() {
        Key key = cluster.nodeKey(nodeKeyFile);
        Operator operator = new Operator(cluster.cluster(), key.asClient());
        AdminClient answers = operator.takeStock(timeout);
        retireOldKeys(key, operator, stragglers(answers, key.roots()));
        Roots next = step == null ? key.roots() : after(key.roots());
        boolean hasOldKeys = key.roots().previous() != null || next.previous() != null;
        List<OutdatedClient> ofMemory = hasOldKeys ? oldReadersOfMemory(key, operator) : List.of();
        if (!next.equals(key.roots())) {
            requireReached(stragglers(answers, key.roots()).with(ofMemory));
            requireRenewed(key.roots());
            KeyFile.write(
                    nodeKeyFile != null ? nodeKeyFile : cluster.file().resolveSibling(KeyFile.NODE), key.with(next));
        }
        Stragglers left = stragglers(answers, next).with(ofMemory);
        String stage = next.next() != null ? "started" : next.previous() != null ? "switched" : "finished";
        output.print(
                advice(next, left) + left.text("have yet to be restarted with this node.key", "still use old keys"),
                left.addTo(Output.object().put("stage", stage)));
    }

    /** Such readers have neither a session nor a ticket, so only the servers on their hosts know of them. Their version is not known. */
    private static List<OutdatedClient> oldReadersOfMemory(Key key, Operator operator) {
        ReaderSurvey survey = new ReaderSurvey(new ListingClient(key.asClient()));
        try {
            return survey.run(operator.cluster(), List.of()).stream()
                    .filter(found -> found.row().address() == 0
                            && key.roots().isOutdated(found.row().keyId()))
                    .map(found -> new OutdatedClient(
                            found.row().keyId(),
                            Address.ip(HostNames.SYSTEM.current(found.sourceAddress())),
                            Stragglers.UNKNOWN_VERSION,
                            true))
                    .toList();
        } catch (KestrelException _) {
            // No node gave a list. The nodes may run without metrics, which must not prevent a change of their key.
            return List.of();
        } finally {
            survey.warnOfFailures();
        }
    }

    /** An old key keeps its cap for as long as any member accepts it. */
    private void retireOldKeys(Key key, Operator operator, Stragglers left) {
        if (key.roots().accepted().size() == 1 && left.behind().isEmpty() && absent.containsAll(left.silent())) {
            new KeyRegister(cluster.file())
                    .retire(
                            key::givesSuccessorTo,
                            (oldId, freshId) -> handOverCap(operator, oldId, key.newestIdOf(freshId)));
        }
    }

    /** Frees the old ID's place in the log, once its renewal no longer depends on that entry. An entry that the register does not lead to stays, and holds for every later ID. */
    private void handOverCap(Operator operator, long oldId, long freshId) {
        AdminClient.Report fresh = KeyCapCommand.commit(operator, AdminChange.nothing(freshId), timeout);
        if (fresh.cap() != fresh.sharedCap()) {
            AdminClient.Report _ = KeyCapCommand.commit(operator, AdminChange.cap(freshId, fresh.sharedCap()), timeout);
        }
        AdminClient.Report _ = KeyCapCommand.commit(operator, AdminChange.cap(oldId, 0), timeout);
    }

    /** A step that has been taken already changes nothing. */
    private Roots after(Roots roots) {
        boolean isStarted = roots.next() != null;
        boolean isSwitched = roots.previous() != null;
        return switch (step) {
            case START -> isStarted || isSwitched ? roots : new Roots(roots.current(), drawRoot(roots), null);
            case SWITCH -> {
                if (!isStarted && !isSwitched) {
                    throw new KestrelException(
                            "No change of the nodes' key is under way; run `kestrel key rotate start` first.");
                }
                yield new Roots(roots.newest(), null, roots.oldest());
            }
            case FINISH -> {
                if (isStarted) {
                    throw new KestrelException(
                            "The nodes do not use the new secret yet; run `kestrel key rotate switch` first.");
                }
                yield new Roots(roots.current());
            }
        };
    }

    /** No key that is known to be in use may seem to descend from the new root. */
    private Secret drawRoot(Roots roots) {
        Map<Long, String> issued = new KeyRegister(cluster.file()).names();
        while (true) {
            Roots both = new Roots(roots.current(), Secret.random(new SecureRandom()), null);
            if (both.isOutdated(0)
                    && both.isOutdated(Roots.label(roots.current()))
                    && issued.keySet().stream().allMatch(both::isOutdated)) {
                return both.next();
            }
        }
    }

    private void requireReached(Stragglers left) {
        if (!left.behind().isEmpty()) {
            throw new KestrelException(
                    "The nodes " + left.behind()
                            + " run with another node.key; copy this one to each in turn, restart it, and then run this again.");
        }
        if (!absent.containsAll(left.silent())) {
            throw new KestrelException(
                    "The nodes " + left.silent() + " do not answer; start them, or name them with --without.");
        }
        if (step == Step.FINISH && !left.clients().isEmpty() && !mayShutOut) {
            throw new KestrelException(
                    "Clients or relays with old keys are connected, which `kestrel key rotate` lists; renew their keys, or add --shut-out.");
        }
    }

    /** The nodes know only who is connected, and the step before this one has restarted them all. The register forgets nobody. */
    private void requireRenewed(Roots roots) {
        List<String> left = step == Step.FINISH && !mayShutOut
                ? new KeyRegister(cluster.file()).unrenewed(roots::isOutdated)
                : List.of();
        if (!left.isEmpty()) {
            throw new KestrelException(
                    "The old keys " + left + " have not been renewed, and their programs may only be away;"
                            + " renew or revoke them, or add --shut-out.");
        }
    }

    private Stragglers stragglers(AdminClient answers, Roots roots) {
        return Stragglers.of(
                answers,
                node -> node.currentRoot() != Roots.label(roots.current())
                        || node.oldestRoot() != Roots.label(roots.oldest())
                        || node.newestRoot() != Roots.label(roots.newest()),
                client -> client.hasOldKey() && roots.next() == null,
                cluster.file());
    }

    private static String advice(Roots roots, Stragglers left) {
        if (!left.behind().isEmpty()) {
            return "Copy node.key to each node in turn, and restart it.";
        }
        if (roots.next() != null) {
            return "The nodes accept the new secret. Next, run `kestrel key rotate switch`.";
        }
        if (roots.previous() == null && !left.silent().isEmpty()) {
            return "A node that does not answer may still accept an earlier node.key; give it this one, and start it.";
        }
        return roots.previous() != null
                ? "The nodes use the new secret. Renew all other keys with `kestrel key renew`, and then run `kestrel key rotate finish`."
                : "The nodes accept only this node.key, and the keys that descend from it.";
    }
}
