"""The test kit's checkReplay is given an engine that sets its timers by the wall clock.

With --control the engine puts a clock's reading into an output."""
import subprocess
import tempfile

from cluster import CONTROL, HERE, Verdict, java, main, need


def scenario() -> Verdict:
    *launch, _, jar = java()
    with tempfile.TemporaryDirectory() as classes:
        sources = ["-sourcepath", "testing/kit/src/main/java", str(HERE / "ClockReaders.java")]
        subprocess.run([launch[0] + "c", "-proc:none", "-cp", jar, "-d", classes, *sources], check=True)
        command = [*launch, "-cp", f"{jar}:{classes}", "ClockReaders", *(["control"] if CONTROL else [])]
        said = need(subprocess.check_output(command, text=True).strip(), "it printed nothing")
    return said.startswith("passed"), "checkReplay " + said


main(scenario)
