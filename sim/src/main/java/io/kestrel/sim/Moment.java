package io.kestrel.sim;

/** Instants at which a node is most easily hurt. */
enum Moment {
    CANVASSED,
    VOTED,
    ELECTED,
    HANDED_OVER,
    ACKNOWLEDGED,
    TRUNCATED,
    BEGAN_CATCH_UP,
    REPORTED_WHILE_RECOVERING,
    GAINED_STANDING,
    RECYCLED,
    REPAIRED
}
