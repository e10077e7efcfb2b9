package io.kestrel.server.replication;

import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.ReportDecoder;

/**
 * A leader's part in admitting nodes, itself included: it numbers each admission, and passes on what the {@link Quorum} rules.
 *
 * @param onNumbered asks for an early heartbeat, which carries the new number
 */
record LeaderAdmissions(NodeContext node, Replica replica, Election election, Quorum quorum, Runnable onNumbered) {
    /** A claim of good standing counts only under the node's latest admission. */
    boolean showsStanding(ReportDecoder report) {
        return report.standing() != 0
                && report.admission() >= election.voter().state().admissions().of(MemberList.slotOf(report.sender()));
    }

    /** After {@link Quorum#onReport}. */
    void onReport(ReportDecoder report) {
        int sender = MemberList.slotOf(report.sender());
        quorum.onSaved(sender, report.incarnation(), report.admissionsSaved());
        // A report from before a provisional admission may come late, and would pass the node off as confirmed.
        if (report.standing() != 0) {
            numberVouched(sender, report.incarnation(), Vouching.of(report.vouching()), report.admission());
        }
        numberAdmission(sender);
    }

    /** Does for the leader itself what a report and a heartbeat do for a follower. */
    void advanceOwn() {
        if (election.voter().isSaved()) {
            quorum.onSaved(node.slot(), 0, election.voter().state().admissions().latest());
        }
        if (!replica.hasStanding()
                && replica.durable() >= quorum.admitAt(node.slot())
                && election.voter().gainStandingOnceSaved()) {
            replica.gainStanding();
        }
        quorum.onOwnProgress(replica.hasStanding(), replica.durable());
        numberAdmission(node.slot());
        if (election.voter().vouching() != Vouching.NONE) {
            CrashVector admissions = election.voter().state().admissions();
            numberVouched(node.slot(), 0, election.voter().vouching(), admissions.of(node.slot()));
            election.voter().onOwnNumber(admissions, quorum.admitAt(node.slot()) != Quorum.UNSET);
            quorum.onVouching(node.slot(), 0, election.voter().vouching());
        }
    }

    /** The heartbeat has been begun in that wire. */
    void write(HeartbeatEncoder heartbeat, Wire wire, int follower) {
        heartbeat.admitAt(quorum.admitAt(follower)).isProvisional(Wire.flag(quorum.isProvisional(follower)));
        CrashVector admissions = election.voter().state().admissions();
        int slots =
                Math.clamp(node.cluster().memberList().nextId(), node.cluster().size(), Membership.SLOTS);
        for (int member = 0; member < slots; member++) {
            wire.out().putLong(wire.extend(Long.BYTES), admissions.of(member));
        }
    }

    private void numberAdmission(int peer) {
        if (quorum.needsNumber(peer)) {
            quorum.onNumbered(peer, election.voter().admit(peer));
            onNumbered.run();
        }
    }

    /** A node keeps the number that it was given since it was vouched for, unless this leader does not know of it. */
    private void numberVouched(int peer, long incarnation, Vouching vouching, long itsNumber) {
        if (quorum.onVouching(peer, incarnation, vouching)) {
            long known = election.voter().state().admissions().of(peer);
            boolean needsNew = vouching == Vouching.UNNUMBERED || itsNumber > known;
            quorum.onNumbered(peer, needsNew ? election.voter().admit(peer) : itsNumber);
            onNumbered.run();
        }
    }
}
