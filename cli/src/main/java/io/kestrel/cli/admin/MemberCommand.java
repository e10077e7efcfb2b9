package io.kestrel.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Output;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.MemberChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "member",
        description = "List or change the cluster's members while it runs.",
        footer = {
            "",
            "Each change can be interrupted and run again.",
            "",
            "Example, to replace node 2:",
            "  kestrel member add 10.0.0.4:7000",
            "  kestrel node --id 3 --data /data/kestrel    # on the new host",
            "  kestrel member promote 3",
            "  kestrel member remove 2"
        },
        subcommands = {
            MemberCommand.Show.class,
            MemberCommand.Add.class,
            MemberCommand.Promote.class,
            MemberCommand.Remove.class
        })
public final class MemberCommand {
    private MemberCommand() {}

    @Command(
            name = "list",
            description = "Show the voters and the standbys, as a confirmed leader has them.",
            footer = {"", "Example:", "  kestrel member list --json"})
    static final class Show implements Runnable {
        private static final Duration PATIENCE = Duration.ofSeconds(5);
        private static final String ROW = "%-5s %-22s %s";

        @Mixin
        ClientOptions client;

        @Mixin
        Output output;

        @Override
        public void run() {
            Operator operator = client.operator();
            NodeState _ = operator.requireLeader(PATIENCE);
            Cluster cluster = operator.cluster();
            List<String> lines = new ArrayList<>(List.of(ROW.formatted("node", "address", "role")));
            ObjectNode json = Output.object();
            for (int id : cluster.ids()) {
                String role = cluster.memberList().isVoter(id) ? "voter" : "standby";
                lines.add(ROW.formatted(id, cluster.endpoint(id), role));
                json.withArrayProperty("members")
                        .addObject()
                        .put("id", id)
                        .put("address", cluster.endpoint(id))
                        .put("role", role);
            }
            output.print(String.join("\n", lines), json);
        }
    }

    @Command(
            name = "add",
            description = "Add a standby: a node with a disk and no vote. Needs an admin key.",
            footer = {"", "Example:", "  kestrel member add 10.0.0.4:7000"})
    static final class Add implements Runnable {
        @Parameters(
                paramLabel = "HOST:PORT",
                description = "Where the new node will listen. It uses 20 ports from there upward.")
        Endpoint endpoint;

        @Mixin
        MemberChangeOptions options;

        @Override
        public void run() {
            options.make(
                    MemberChange.add(endpoint.toString()),
                    (id, list) -> list.isVoter(id)
                            ? "Node " + id + " has that address, and is a voter already; nothing was changed."
                            : "Node " + id
                                    + " is a standby. If it has never run, start it on an empty folder, with `kestrel node --id "
                                    + id + " --data D`.");
        }
    }

    @Command(
            name = "promote",
            description = "Wait until a standby is level, and give it a vote. Needs an admin key.",
            footer = {"", "Example:", "  kestrel member promote 3"})
    static final class Promote implements Runnable {
        @Parameters(paramLabel = "N", description = "The standby's ID.")
        int id;

        @Mixin
        MemberChangeOptions options;

        @Override
        public void run() {
            options.make(MemberChange.promote(id), (_, _) -> "Node " + id + " is a voter.");
        }
    }

    @Command(
            name = "remove",
            description =
                    "Remove a voter or a standby for good. A leader hands over first, and the node stops. Needs an admin key.",
            footer = {"", "Example:", "  kestrel member remove 2"})
    static final class Remove implements Runnable {
        @Parameters(paramLabel = "N", description = "The member's ID, which will never be used again.")
        int id;

        @Mixin
        MemberChangeOptions options;

        /**
         * Lets the only holder of the oldest messages go. Off, because those are then lost. Turn it on if that member's disk is gone,
         * or if the stream is meant to get shorter. See journal/the-streams-start.md.
         */
        @Option(
                names = "--drop-oldest",
                description = "Go on even if no other member has the oldest messages that this one keeps.")
        boolean dropsOldest;

        @Override
        public void run() {
            if (!dropsOldest) {
                options.requireOthersToHoldAllOf(id);
            }
            options.make(MemberChange.remove(id), (_, _) -> "Node " + id + " is removed.");
        }
    }
}
