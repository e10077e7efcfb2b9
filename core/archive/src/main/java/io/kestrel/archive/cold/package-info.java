/**
 * The cold tier: each sealed segment once for the whole cluster, as a compressed object and an index. An index is
 * written only after its object has been read back and found to be the sealed segment.
 */
package io.kestrel.archive.cold;
