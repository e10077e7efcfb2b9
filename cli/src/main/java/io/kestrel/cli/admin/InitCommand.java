package io.kestrel.cli.admin;

import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.TestTools;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.os.FileKind;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Write the cluster file and the keys for a new cluster of 3 or 5 nodes.",
        footer = {
            "",
            "Example:",
            "  kestrel init --dir venue --node a:7400 --node b:7400 --node c:7400",
        })
public final class InitCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "Where to write them.")
    Path folder;

    @Option(
            names = "--node",
            required = true,
            arity = "1..*",
            paramLabel = "HOST:PORT",
            description = "Each node in turn, from id 0. It uses up to 20 ports from there upward.")
    List<Endpoint> nodes;

    @Option(names = "--relay", paramLabel = "HOST:PORT", description = "A relay that subscribers should prefer.")
    List<Endpoint> relays = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting; the cluster file lists them all.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Mixin
    Output output;

    @Override
    public void run() {
        if (nodes.size() != 3 && nodes.size() != 5) {
            throw new UsageException("A cluster has 3 or 5 nodes; give --node that many times.");
        }
        Path file = folder.resolve(ClusterFile.NAME);
        for (Path existing : List.of(file, folder.resolve(KeyFile.NODE))) {
            if (FileKind.of(existing) != FileKind.ABSENT) {
                throw new KestrelException(existing + " exists already; choose another --dir for a new cluster.");
            }
        }
        long id = found(file, nodes, relays, settings);
        output.print(
                """
                Wrote %s, with %s (for the nodes only) and %s beside it.
                Next, on each node's host, with a copy of the cluster file and %2$s:
                  kestrel format --cluster %1$s --id N --data D
                  kestrel node --cluster %1$s --id N --data D\
                """.formatted(file, KeyFile.NODE, KeyFile.OPERATOR),
                Output.object()
                        .put("cluster", file.toString())
                        .put("id", HexFormat.of().toHexDigits(id)));
    }

    /** Writes a new cluster's file, and its keys beside it. Returns its ID. */
    public static long found(Path file, List<Endpoint> nodes, List<Endpoint> relays, Map<String, String> settings) {
        TestTools.requireAllowed(ClusterFile.settings(settings));
        SecureRandom random = new SecureRandom();
        long id = random.nextLong();
        ClusterFile.write(file, id, names(nodes), names(relays), settings);
        Key nodeKey = Key.found(id, random);
        KeyFile.write(file.resolveSibling(KeyFile.NODE), nodeKey);
        Grant operator = new Grant(nodeKey.newKeyId(random), Grant.Role.ADMIN, 0, Integer.MAX_VALUE);
        KeyFile.write(file.resolveSibling(KeyFile.OPERATOR), nodeKey.issue(operator));
        new KeyRegister(file).noteIssued("operator", operator);
        RevokedKeysFile.beside(file).create();
        return id;
    }

    private static List<String> names(List<Endpoint> endpoints) {
        return endpoints.stream().map(Endpoint::toString).toList();
    }
}
