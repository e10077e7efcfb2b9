# wrong-416: `pub --base64 --seq` gave a bad line no number

**Found by** an independent check.

**How it showed.** One line of four had a stray space. After it was mended and the command run again, the stream had one line twice and lacked another.

**Cause.** A line that was not base64 took no number, though the help says that only empty and overlong ones take none.

**Fix.** With `--seq` it takes its number. The lines behind it are refused for the gap, and the rerun gets each in once.

**Test.** `VerbsIT.lineThatIsNotBase64KeepsItsNumberForTheMendedRerun`.

**Cost.** Such a line now holds up the rest of its input.
