# Tests that run side by side

The full suite took 32 minutes on 32 cores, and for most of that time used one or two of them.

| change | what it gave |
|---|---|
| The simulator's tests run by method on every core, and modules build in parallel. | Their 1,441 cases took 137 s on a half-busy host, with the same verdicts. They share no clock, port or file. |
| Real-process tests run one class for every six cores, and those that size their load to the host take turns (`@Heavy`). | With five classes at once, 184 tests of some 1,400 s in all took 470 s, and none failed, under a load average of 35. |
| The fuzzer has a JVM of its own. | Not measured. It instruments the code under test for every other test in its JVM. |

Forked JVMs for the real-process tests were not tried: those tests only wait for other processes, so threads are enough.

[Running the timing tests on many seeds](timing-tests-on-many-seeds.md) then spent a good part of the gain.

## An expected failure that passes

It now fails the build, since a line in a long log would not be read. The first version judged each case of a test with parameters, and at once
failed two cases of slow-1, whose bug shows only in the others. A test now shows its bug if any of its cases fails.

## The lint

Python, shell and C are checked with Debian's tools. Older Python and C files are exempt by name, so that a new file is covered without anyone asking.
Formatting the older shell scripts was a mistake in one place: `shfmt` reads an unquoted key of an associative array as arithmetic, and turned
`[catch-up]` in `bench/fan-out` into `[catch - up]`. No test runs that script, and an independent reader found it. Such keys are now quoted.
