# A node mended a forged seal before `verify` asked for it

**Found by** CI, in which `SealsIT.damageOnARunningNodeIsFoundThroughTheCluster` failed once.

**How it showed.** The test forged a segment and its seal, and expected `verify` to say that the seals differ. It named the right position and node, but said that the node had found the forgery and was repairing it.

**Cause.** The test was wrong. Its step before had forged the same segment. A node that has replaced a segment proves it, and compares its seal with its peers' within the next 300 ms. A second forgery in that time is outvoted at once.
We forged it as soon as the first repair showed, eight times. In the two runs in which the node logged "A majority has another hash" before `verify` began, `verify` gave that other answer. In the six others it gave the expected one.

**Fix.** That step is now `forgedSealOnARunningNodeIsOutvotedThroughTheCluster`, on a segment that nothing has read. It requires the same words of `verify --from` that segment, which compares seals before the node can read ahead into it. It then requires the position and the node of a plain `verify`. No limit or timing has changed, and nor has the product.
