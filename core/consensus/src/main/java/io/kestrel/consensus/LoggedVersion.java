package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The {@link ClusterVersion} in this log. */
public final class LoggedVersion extends LoggedValue<Integer> {

    /** The version whose mandatory records, sections, messages and files may be used. A raise counts only once it is committed. */
    public int inForce() {
        return Objects.requireNonNullElse(committed(), ClusterVersion.FIRST);
    }

    /** For the leader that is about to write position 0, whose checkpoint then states the version. */
    public void found(int version) {
        clear();
        onValue(version, 0);
    }

    /** For a leader. */
    public void append(Appender appender, int version) {
        onValue(version, appender.claim(Frame.CLUSTER_VERSION, 0, version, 0));
    }

    @Override
    public Section section() {
        return Section.CLUSTER_VERSION;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.CLUSTER_VERSION) {
            onValue((int) record.seq(), record.framePosition());
        } else if (record.type() == Frame.CHECKPOINT && record.position() == 0) {
            // Until the first checkpoint is committed, another leader may replace it.
            clear();
            int body = Format1.wrote(record) ? -1 : section().find(record);
            if (body >= 0) {
                found(record.buffer().getInt(body));
            }
        }
    }

    @Override
    public int sectionBytes() {
        return Integer.BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putInt(offset, latest());
    }

    @Override
    Integer read(DirectBuffer buffer, int offset, int bytes) {
        return buffer.getInt(offset);
    }
}
