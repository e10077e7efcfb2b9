# Documents that describe the present

**Problem.** An independent reader found that a table of 38 bugs was 61% of the README, ahead of the first command. The headline figures were the first version's: a p50 of
0.7 ms at peak, where the last release has 1.5 to 2.6. `performance.md` went through the builds one by one, and about 200 notes on single bugs hid the decisions in the journal.

| change | what it gains by itself |
|---|---|
| The known issues are a page of `docs/` | The README gets to its usage on the second screen. |
| The figures are the independent ones of the last release, with every round | Nobody sizes a venue by a build that is twice as fast. The old rounds are in [performance-history](performance-history.md) and [capacity-history](capacity-history.md). |
| The bug notes are in `bugs/`, and the index goes by topic | A decision can be found without knowing its title. |
| Over 100 tests have new names | A report of failures says what broke. Names such as "soItIs..." made sense only below another test, and some had drifted away from theirs: in `UnheardCommitTest`, five that require a notice stood below tests of other behaviour. |
| `DocumentsTest` | A dead link or anchor, a named test that is gone, or a page that no index lists fails the quick tier. |

**The read side has no single sitting of the last release.** Leaving out the cases that were not repeated would have left no figure for replay or for shared memory. So
`capacity.md` keeps them, and marks each row with whether it is of the last release.

**Regular expressions, not a Markdown parser.** The documents use only inline links and `#` headings, which one expression each finds. A parser would be a new dependency, and would not replace the rest of the test.
Links in the reference style are not checked. The journal may name tests that are gone, since it is history.

**A test's name is told by its shape.** The first rule took any code span of four words in camel case for a test, and so flagged five steps of the model. Such a span now passes if the product or the model has that identifier.

**Trying the documented commands found a bug.** `shfmt` had read the keys of `bench/fan-out`'s table, such as `catch-up`, as subtractions, and had put spaces in them. Eight cases could not be named. The keys are now quoted.
