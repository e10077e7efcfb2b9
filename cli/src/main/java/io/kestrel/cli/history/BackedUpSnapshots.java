package io.kestrel.cli.history;

import io.kestrel.server.backup.Cut;
import io.kestrel.server.backup.Manifest;
import io.kestrel.service.SnapshotBackup;
import java.nio.file.Path;
import java.util.List;

/** Joins the services' snapshots in a backup's folder to its manifest, as the server and the service library know nothing of each other. */
record BackedUpSnapshots(Path backup) {
    List<Manifest.Snapshot> copyFrom(List<Path> sources, Cut cut, long start) {
        return sources.stream()
                .flatMap(source -> against(cut, start).copyFrom(source).stream())
                .map(name -> new Manifest.Snapshot(name.client(), name.position(), name.version()))
                .distinct()
                .toList();
    }

    void verify(Manifest manifest) {
        against(manifest.cut(), manifest.start())
                .verify(manifest.snapshots().stream()
                        .map(name -> new SnapshotBackup.Name(name.client(), name.position(), name.version()))
                        .toList());
    }

    private SnapshotBackup against(Cut cut, long start) {
        return new SnapshotBackup(backup.resolve("snapshots"), cut.streamId(), cut.history(), start, cut.end());
    }
}
