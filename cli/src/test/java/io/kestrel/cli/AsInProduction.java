package io.kestrel.cli;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Tests of faults, load, timing or the release. Their programs get the launcher's own flags and full priority; see
 * {@link CoreSharing}. If a class's tests share a cluster, mark the class.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Inherited
@interface AsInProduction {}
