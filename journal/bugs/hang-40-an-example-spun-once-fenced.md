# hang-40: the example in Publisher's Javadoc spun for ever once it was fenced

**Found by** an independent check of 3303f0c2, by reading.

**Cause.** Its loop took every answer but `ACCEPTED` for one that passes, and `ENDED` never does.

**Fix.** It throws on `ENDED`. The other examples, in the Javadoc, the README and `examples`, were read for the same, and each stops when it is fenced.

**Test.** `JavadocExampleTest` compiles the example out of the source, and runs it with a fenced publisher.

**Cost.** None.
