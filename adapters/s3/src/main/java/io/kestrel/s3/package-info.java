/** The cold tier in an S3-compatible store, apart so that nothing else depends on the client library. */
package io.kestrel.s3;
