package io.kestrel.transport;

/** The loss that a {@link SendWindow}'s cuts have failed to lessen, as bytes repaired for each byte delivered. */
final class PathLoss {
    /** While it is tolerated, so is as much overflow, so it must be shown again. */
    private static final int LIFETIME_ROUNDS = 256;

    private static final int DEVIATIONS = 2;
    private static final int ROUNDS_TO_FALL = 4;

    private final double most;

    private double loss;
    private int roundsLeft;

    PathLoss(double most) {
        this.most = most;
    }

    void onUselessCut(double roundLoss) {
        loss = Math.min(most, roundLoss);
        roundsLeft = LIFETIME_ROUNDS;
    }

    /** Returns how much the path alone may have lost of a round of so many datagrams. Chance takes a short round far above the mean. */
    double onRound(double roundLoss, double datagrams) {
        roundsLeft = Math.max(0, roundsLeft - 1);
        loss = roundsLeft == 0 ? 0 : roundLoss < loss / 2 ? loss + (roundLoss - loss) / ROUNDS_TO_FALL : loss;
        // The tries that each datagram takes are distributed geometrically.
        return loss + DEVIATIONS * Math.sqrt(loss * (1 + loss) / datagrams);
    }
}
