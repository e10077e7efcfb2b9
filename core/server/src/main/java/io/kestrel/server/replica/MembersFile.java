package io.kestrel.server.replica;

import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.SmallFiles;
import io.kestrel.client.Cluster;
import io.kestrel.log.MemberList;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import java.util.Optional;

/**
 * The file {@code members}, which only a node that is no founder has: the list that it knew at its last start. A node binds its ports
 * before it reads its log, so this is how it finds its own address when the cluster file lacks it.
 */
public final class MembersFile {
    private static final RecordType<MemberList> TYPE = new RecordType<>(
            "members", in -> MemberList.fromWords(in.nextLongs()), (list, out) -> out.putLongs(list.toWords()));

    private MembersFile() {}

    /** The cluster with the list in that node's folder, if it has one. */
    public static Optional<Cluster> recall(Host host, Cluster cluster, int id, Disk disk) {
        MemberList saved = new SmallFiles(disk, host.memory(), cluster.id(), id)
                .hintFile(TYPE)
                .get();
        return Optional.ofNullable(saved).map(list -> cluster.with(list, host.locator()));
    }

    static void save(NodeContext node, SmallFiles files, MemberList list) {
        if (node.id() >= node.cluster().size() && list.contains(node.id())) {
            files.hintFile(TYPE).save(list);
        }
    }
}
