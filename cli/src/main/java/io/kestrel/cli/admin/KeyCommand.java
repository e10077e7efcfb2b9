package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.NumberRange;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import io.kestrel.log.os.FileKind;
import io.kestrel.server.relay.Relay;
import io.kestrel.soupbintcp.Users;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.WriteLimit;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Manage who may do what.",
        footer = {"", "Example:", "  kestrel key add --role publish --client 12 --out gateway-12.key"},
        subcommands = {
            KeyCommand.Add.class,
            KeyListCommand.class,
            KeyCapCommand.class,
            KeyCommand.Revoke.class,
            KeyRotateCommand.class,
            KeyRenewCommand.class,
            KeyCommand.Password.class
        })
public final class KeyCommand {
    private KeyCommand() {}

    /** What a key is called unless it is given a name. */
    static String nameOf(Path file) {
        return file.getFileName().toString().replaceFirst("(?<=.)\\.key$", "");
    }

    @Command(
            name = "add",
            description = "Make a key. It works at once, and the cluster need not be running.",
            footer = {"", "Example:", "  kestrel key add --role publish --client 12 --out gateway-12.key"})
    static final class Add implements Runnable {

        enum Reads {
            OWN,
            ALL
        }

        enum Role {
            PUBLISH,
            SUBSCRIBE,
            PUBLISH_SUBSCRIBE,
            RELAY,
            FORWARD,
            ADMIN;

            @Override
            public String toString() {
                return name().toLowerCase(Locale.ROOT).replace('_', '-');
            }
        }

        @Mixin
        ClusterOption cluster;

        @Option(
                names = "--key",
                paramLabel = "FILE",
                description = "The nodes' key, from which all others descend. Default: beside the cluster file.")
        Path nodeKey;

        @Option(
                names = "--role",
                paramLabel = "ROLE",
                required = true,
                description = "publish, subscribe, publish-subscribe, relay, forward or admin.")
        Role role;

        @Option(
                names = "--client",
                paramLabel = "ID[-ID]",
                description =
                        "The client ID, or the range of them, that it may publish as; for the role subscribe, whose messages it may read. Default: any.")
        String clients;

        @Option(
                names = "--topic",
                paramLabel = "N[-N][,...]",
                description =
                        "It may read only the messages with those topics, and those of any --client. Repeatable, up to 10,000 topics or ranges. Default: no such limit.")
        List<String> topics;

        @Option(
                names = "--read",
                paramLabel = "own|all",
                description =
                        "For the role publish-subscribe with --client and no --topic: whether it reads only those clients' messages, or everything, as a service must.")
        Reads reads;

        @Option(
                names = "--write",
                paramLabel = "own|none|all|N[-N]",
                description =
                        "The topics on which it may publish; own means those with the numbers of its client IDs. A message without a topic is always allowed. Default: own, or all if there is no --client.")
        String writes;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the key.")
        Path out;

        @Option(
                names = "--name",
                paramLabel = "NAME",
                description = "Its name in `key list` and `key revoke`. Default: the file's name, without .key.")
        String name;

        @Mixin
        Output output;

        @Override
        public void run() {
            LongFunction<Grant> rights = rights();
            if (name != null
                    && (!name.matches("\\P{C}{1,64}") || name.isBlank() || name.matches(NamedKey.ID_PATTERN))) {
                throw new UsageException(
                        "A key's name has 1 to 64 visible characters, and does not look like an ID; give another --name.");
            }
            if (FileKind.of(out) != FileKind.ABSENT) {
                throw new KestrelException(out + " exists already; choose another --out.");
            }
            Key issuer = cluster.nodeKey(nodeKey);
            Grant grant = rights.apply(issuer.newKeyId(new SecureRandom()));
            KeyFile.write(out, issuer.issue(grant));
            new KeyRegister(cluster.file()).noteIssued(name != null ? name : nameOf(out), grant);
            String id = HexFormat.of().toHexDigits(grant.keyId());
            output.print(
                    "Wrote " + out + ", which may " + allowed(grant) + "; `kestrel key revoke " + id
                            + "` withdraws it.",
                    Output.object().put("id", id).put("key", out.toString()));
        }

        private static String allowed(Grant grant) {
            StringJoiner allowed = new StringJoiner(" and ").setEmptyValue("only forward");
            if (grant.mayAdminister()) {
                allowed.add("administer the cluster");
            }
            if (grant.mayPublish()) {
                boolean isAny = grant.firstClient() == 0 && grant.lastClient() == Integer.MAX_VALUE;
                allowed.add("publish as "
                        + (isAny ? "any client" : Filter.NONE.orClients(grant.firstClient(), grant.lastClient())));
                if (!grant.mayAdminister()) {
                    allowed.add("write " + grant.writeLimit());
                }
            }
            if (grant.maySubscribe()) {
                allowed.add("read " + grant.readable());
            }
            return allowed.toString();
        }

        /** Checks the flags, and returns the grant for a key's ID. */
        private LongFunction<Grant> rights() {
            if (clients != null && (role == Role.RELAY || role == Role.FORWARD)) {
                throw new UsageException("A key of that role does not publish; leave --client out.");
            }
            if (topics != null && role != Role.SUBSCRIBE && role != Role.PUBLISH_SUBSCRIBE) {
                throw new UsageException(
                        "--topic limits what a key may read, and --write what it may write; leave it out, or use the role subscribe or publish-subscribe.");
            }
            boolean needsReads = role == Role.PUBLISH_SUBSCRIBE && clients != null && topics == null;
            if (needsReads != (reads != null)) {
                throw new UsageException(
                        needsReads
                                ? "Say what this key may read; add `--read own` for those clients' messages alone, or `--read all` for everything, as a service needs."
                                : "--read is for the role publish-subscribe with --client and no --topic; leave it out.");
            }
            NumberRange ids = clients == null ? new NumberRange(0, Integer.MAX_VALUE) : NumberRange.ofClients(clients);
            boolean readsOwnClients =
                    clients != null && (role == Role.SUBSCRIBE || topics != null || reads == Reads.OWN);
            Ranges readable = topics == null ? Ranges.NONE : NumberRange.setOf(topics, NumberRange::ofTopics);
            WriteLimit writeLimit = writeLimit(ids);
            return keyId -> new Grant(
                    keyId,
                    Grant.Role.valueOf(role.name()),
                    (int) ids.first(),
                    (int) ids.last(),
                    ReadLimit.of(readable, readsOwnClients, keyId),
                    writeLimit);
        }

        /** An admin key, or one for any client ID, can pose as whoever owns a topic, so neither is limited by default. */
        private WriteLimit writeLimit(NumberRange ids) {
            if (role != Role.PUBLISH && role != Role.PUBLISH_SUBSCRIBE) {
                if (writes != null) {
                    throw new UsageException("--write is for the roles publish and publish-subscribe; leave it out.");
                }
                return WriteLimit.ANY_TOPIC;
            }
            if (writes == null && reads == Reads.ALL) {
                throw new UsageException(
                        "Say which topics this key may write; add `--write own` for those with the numbers of its client IDs, a range such as `--write 100-199`, or `--write all`, as a service that answers each client needs.");
            }
            String usual = clients == null ? "all" : "own";
            return switch (writes == null ? usual : writes.toLowerCase(Locale.ROOT)) {
                case "own" -> new WriteLimit(ids.first(), ids.last());
                case "none" -> WriteLimit.NO_TOPIC;
                case "all" -> WriteLimit.ANY_TOPIC;
                default -> {
                    NumberRange range = NumberRange.ofTopics(writes);
                    yield new WriteLimit(range.first(), range.last());
                }
            };
        }
    }

    @Command(
            name = "password",
            description = "Print the password with which a key's user logs in to a relay over SoupBinTCP.",
            footer = {"", "Example:", "  kestrel key password users/gw12.key"})
    static final class Password implements Runnable {
        @Parameters(paramLabel = "FILE", description = "The user's key.")
        Path file;

        @Mixin
        Output output;

        @Override
        public void run() {
            String password = Users.password(KeyFile.read(file));
            output.print(password, Output.object().put("password", password));
        }
    }

    @Command(
            name = "revoke",
            description = "Withdraw a key for good, on every node and relay. Needs an admin key and a majority.",
            footer = {
                "",
                "For a relay's key, and so for any not given as a file, it then waits about",
                "17 s, until no reader believes that relay any more.",
                "",
                "After a change of the nodes' key, name the key's present ID. It fails for an",
                "earlier one, unless issued-keys leads from that to the present one.",
                "It revokes an ID that issued-keys has never issued too, but then exits 1.",
                "",
                "It first notes the ID in the file revoked-keys, beside the cluster file; keep",
                "that for `node --accept-loss`. Shared memory is guarded by its folder's",
                "permissions, and not by keys.",
                "",
                "Example:",
                "  kestrel key revoke gateway-12.key"
            })
    static final class Revoke implements Callable<Void> {
        /** How long to wait for the members other than the leader, any of which may be down. */
        private static final Duration STRAGGLER_WAIT = Duration.ofSeconds(1);

        @Mixin
        ClientOptions client;

        @Parameters(
                paramLabel = "ID|FILE|NAME",
                description = "The key to revoke: its ID, or else its file, or else its name in `key list`.")
        String target;

        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                defaultValue = "5s",
                description = "Default: ${DEFAULT-VALUE}.")
        Duration timeout;

        @Mixin
        Output output;

        @Override
        public Void call() throws InterruptedException {
            NamedKey named = NamedKey.find(target, client);
            long keyId = named.id();
            if (Key.isNodesId(keyId)) {
                throw new KestrelException(
                        "The nodes' key cannot be revoked; to change it, see `kestrel key rotate --help`.");
            }
            KeyRegister register = new KeyRegister(client.file());
            KeyIds ids = KeyIds.of(keyId, register);
            Key revoker = KeyIds.strongestKey(client);
            List<Long> keyIds = ids.toRevoke(revoker);
            if (keyIds.stream()
                    .map(Key::serialOf)
                    .toList()
                    .contains(Key.serialOf(client.key().grant().keyId()))) {
                throw new KestrelException(
                        "A key cannot revoke itself; make another admin key, and pass it with --key.");
            }
            // No other key can use up the reserve of revocations that the nodes' key has.
            Operator operator = new Operator(client.cluster(), revoker.asClient());
            for (long each : keyIds) {
                operator.command(connection -> askAndNote(connection, each, keyIds), timeout);
                register.noteRevoked(each);
            }
            ids.requireWhole(askMembers(operator));
            named.requireIssued(client, "That ID is revoked, in case it was made in another folder.");
            if (named.file() == null || named.file().grant().role() == Grant.Role.RELAY) {
                Duration wait =
                        Duration.ofNanos(Relay.believedForNs(client.cluster().settings()));
                Errors.say("The revocation is committed. Waiting " + wait.toSeconds()
                        + " s, for which the readers of a relay with that key may still believe it."
                        + " If it was a relay's, revoke the keys of that relay's SoupBinTCP users and C programs too.");
                Thread.sleep(wait);
            }
            for (long each : keyIds) {
                String id = HexFormat.of().toHexDigits(each);
                output.print("Revoked key " + id + ".", Output.object().put("revoked", id));
            }
            return null;
        }

        /** Every ID is noted before the first request leaves, as that may be committed though this process times out or is killed. */
        private CompletableFuture<Void> askAndNote(Connection connection, long keyId, List<Long> keyIds) {
            CompletableFuture<Void> done = connection.revoke(keyId);
            if (keyId == keyIds.getFirst()) {
                RevokedKeysFile.beside(client.file())
                        .add(keyIds.stream().mapToLong(Long::longValue).toArray());
            }
            return done;
        }

        /** The leader's report, and those of the other members that answer soon. */
        private List<AdminClient.Report> askMembers(Operator operator) {
            AdminClient.Report leader = KeyCapCommand.commit(operator, AdminChange.nothing(0), timeout);
            AdminClient members = operator.administer(
                    AdminChange.nothing(0), it -> it.awaited().isEmpty(), STRAGGLER_WAIT);
            return Stream.concat(Stream.of(leader), members.reports().values().stream())
                    .toList();
        }
    }
}
