package io.kestrel.sim;

/** Instants at which a node is most easily hurt. */
enum Moment {
    CANVASSED,
    /** It asks for real votes, after its pre-vote. */
    STOOD,
    VOTED,
    ELECTED,
    HANDED_OVER,
    ACKNOWLEDGED,
    TRUNCATED,
    DROPPED_LOG,
    BEGAN_CATCH_UP,
    REPORTED_WHILE_RECOVERING,
    GAINED_STANDING,
    RECYCLED,
    REPAIRED
}
