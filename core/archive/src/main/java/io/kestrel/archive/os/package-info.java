/** Real folders on Linux: a node's data folder, and a cold tier on a mount. */
package io.kestrel.archive.os;
