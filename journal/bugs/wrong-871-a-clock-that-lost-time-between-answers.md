# wrong-871: a clock that loses time can still make a notice early

**Found by** the simulator, as part of [other-843](other-843-the-simulators-failing-seeds.md): seeds 2100001343, 2100029291, 2100032748, 2100055039, 2100067098, 2100068914, 2100086393 and 2100090697 on 2c8a1413, and 2200002173 on f3187bbf.

**How it shows.** A subscriber is told that it fell behind at a message that is 190 to 199 ms old, against 200. In each of those runs some node's clock loses 8%. About one seed in 10,000 fails so, and the check has been left as it is.

**Cause.** A date is turned into this host's time by an offset from earlier exchanges. Whatever the other clock has lost since then is added to the age. In the runs that was up to 30 ms; at a real crystal's 0.01% it is 0.1 ms for each second without an answer.
Slow drift adds up too, to at most the question's delay, if the path has grown longer since its quickest exchange.

**Not fixed.** [The attempt at wrong-870](wrong-870-drift-made-distant-readers-early.md) covered drift of up to 0.1% on a steady path, and 2100029291 and 2200002173 still failed with it.
To a reader, a datagram that has waited is just like a later one from a clock that has lost that time. Allowing for 8% would let a standing queue pass for drift, and stale messages would then come with no notice, which is worse.
Forgetting the quickest round trip would do the same to a queue that stands in both directions.

**Test.** The two tests of `DriftingAgeTest` that are marked with this bug.

**Since 0.3.0** this is an assumption, "Quick questions". That is [a weaker limit and no fix](../never-late.md), and the tests above were replaced by ones that hold the new limit.

**Since 0.4.0** it is a known issue again, and [its tests are back](../strict-forms-again.md).
