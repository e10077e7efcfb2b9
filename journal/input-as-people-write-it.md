# Input as people write it

An independent check used the product as a newcomer would, and found three silent misreadings.

| input | what happened |
|---|---|
| `retention=1M`, meant as a month | Units were matched in any case, so it was a minute. Orders were deleted within two. |
| a file from Windows, piped to `pub` | The byte-order mark and each CR went into the stream, and a blank line became the message `\r`. |
| a data folder under `börse/`, with no locale | The JVM decoded its working folder as ASCII, and the nodes made and used `b??rse/`. |

The rule for all three: give the clean input's result, or an error that names the cause.

## Amounts

| option | why not, or why |
|---|---|
| Read `M` as months | It silently changes what an existing file means, and `6m` is still a trap. |
| Warn of a short retention | The data is deleted all the same. Tests and benchmarks also need seconds. |
| **Refuse a spelling that people use for two amounts** | Chosen. It costs one edit of a file, and deletes nothing. |

So `M` is refused everywhere, and `m` where a duration may well be months, which is only `retention`. Months are refused as
they have no fixed length. Looking for more of the kind found `800Mb`, which was read as bytes, and `500.000`, which was
read as 500 bytes. A year is 366 days: with 365.25, `7y` would be six hours shorter than seven calendar years that hold two
leap days, and a retention is a legal minimum.

## Lines

`pub` splits bytes, and does not decode them, so Latin-1 and binary lines still pass unchanged. It drops a UTF-8 mark and a CR at
a line's end. UTF-16 is refused and not converted, since the stream's readers may expect either. A CR in the middle of a line stays
data, because fixed-width binary records contain one now and then; only input with CRs and no LF at all is refused. For exact
bytes, a `--raw` switch was considered, but it could still not send a newline. `--base64` can, and is what `sub --json` prints.

## The locale

The JVM decodes its arguments and working folder before any of our code runs, and no supported flag changes that. So the
launcher sets `LC_ALL=C.UTF-8`. That leaves a host without that locale, a name in Latin-1, and `java -jar`. In each a byte that
cannot be decoded becomes U+FFFD, and such a name is refused. Numbers are formatted under `Locale.ROOT`, set once, instead of at
each of some dozens of calls. The libraries format only hexadecimal into names, which no locale changes.
