# Choosing a cipher

**Problem.** At the peak a leader checks about 0.9M small datagrams a second and sends 0.4M full ones, and may allocate nothing. [Encryption](encrypted-datagrams.md) should cost the peak's p50 and p99 under 5%, the highest rate under 10%,
and a relay's sending rate under 20%. We write no primitive, and a release must run with only a JDK.

## Candidates

These are ns to encrypt one message from C, with 24 bytes of associated data: the best of 300 rounds on one core of a busy EPYC with AVX-512. All are Debian 12's.

| AES-GCM from | 64 B | 200 B | 1,400 B | verdict |
|---|--:|--:|--:|---|
| OpenSSL 3.0, by EVP | 189 | 221 | 477 | **Chosen at first,** and [then put behind libgcrypt](#what-it-costs-a-cluster). Nearly every host has it, and later versions are much quicker. |
| the same, with a 256-bit key | 197 | 211 | 455 | No dearer within that machine's noise. The 128-bit key is QUIC's, and as long as the old tag's. |
| the same, calling the provider's functions directly | 196 | 170 | 382 | The probe hung on 3.5 and 4.0, while it looked the algorithm up by name. Too brittle for the gain. |
| libgcrypt 1.10 | 141 | 140 | 365 | The quickest of Debian 12's, but OpenSSL 3.5 beats it, and a second binding would double what must be trusted. |
| Nettle 3.8 | 84 | 119 | 680 | Quick only for small datagrams. |
| libsodium 1.0.18, which has only 256-bit keys | 173 | 232 | 832 | Slower. |

Conscrypt and Amazon's provider were not measured. They would put a native library for each platform into the client's jar, and go through `javax.crypto`, which makes an object for each nonce.

## The cost by itself

These are ns for all that `Wire` does with a session's datagram, as *send / check*, from `bench/yardsticks/cipher`. Each is the fifth percentile of 400 rounds on one pinned core, and the best of three runs. The machine was busy,
and the core's twin often was too, so a figure may be up to half too high: 4.0's full datagram took 214 / 219 in another run.

| | 64 B | 200 B | 1,472 B | 8,972 B | allocates |
|---|--:|--:|--:|--:|--:|
| the old tag | 76 / 72 | 86 / 86 | 181 / 163 | 1,048 / 890 | 0 |
| OpenSSL 3.5.9 | 119 / 120 | 115 / 127 | 217 / 224 | 592 / 928 | 0 |
| OpenSSL 4.0.1 | 122 / 122 | 113 / 126 | 315 / 338 | 584 / 622 | 0 |
| OpenSSL 3.0.19, which uses no AVX-512 | 220 / 239 | 243 / 226 | 512 / 514 | 2,037 / 1,997 | 0 |
| the JDK | 315 / 299 | 396 / 353 | 617 / 569 | 1,242 / 1,088 | 1.1 KB |
| without AVX-512 and VAES: the old tag | 75 / 73 | 88 / 90 | 177 / 166 | 1,069 / 938 | 0 |
| likewise, OpenSSL 4.0.1 | 133 / 155 | 159 / 159 | 408 / 430 | 1,945 / 1,886 | 0 |
| likewise, the JDK | 287 / 280 | 373 / 364 | 658 / 646 | 2,478 / 2,391 | 1.1 KB |

The last three rows had `-XX:UseAVX=2` and `OPENSSL_ia32cap=':~0x600C0230000'`. The old tag's rows include one copy of the datagram that the last release did not make.

By these figures the peak costs a leader 0.05 of a core more with OpenSSL 3.5, 0.26 with 3.0, and 0.4 with the JDK, which also makes 1.4 GB of garbage a second.

Whole clusters were tried only beside other work, at a load of 60 to 97. There the same build gave a p50 of 37 ms in one run and 249 ms in the next, so those runs say nothing about the aims. With the JDK's cipher they ran, and broke no promise.

**A forged datagram** costs what a genuine one does with OpenSSL. The JDK throws an exception for it, which makes that 1.3 to 1.8 µs. One that names a new salt or generation costs 0.6 to 0.8 µs more, and 370 bytes, for the key.

**The simulator** uses the real cipher, and records each nonce. Its first 60 seeds took 64.9 and 63.4 s of processor time before, and 69.3 and 64.2 s after, side by side. A stand-in that encrypts nothing would be cheaper, but could not
catch a field that is read before it has been decrypted.

## What it costs a cluster

**Two aims are missed, and the third is not shown.** Three runs were used, each with `--set disk_budget=1GiB`, on 32-core virtual machines that ran nothing else:

- *peak:* `bench --rate 2000000 --warmup 10s --seconds 8`
- *highest:* `bench --dir /dev/shm/b --rate 8000000 --warmup 6s --seconds 4`
- *relay:* `bench --dir /dev/shm/b --rate 500000 --sockets 8 --warmup 4s --seconds 4 --relays 1 --relay-threads 1 --via udp --subscribers 16 --subscriber-sources relay`

The first timing alternated 3757d773 and 970feccf, which differ only in encryption. No run broke a promise.

| | the old tag | OpenSSL 3.0 | aim |
|---|---|---|---|
| peak, p50 in µs | 916, 886, 922 | 983, 1,072, 1,154: +17% | 5% |
| peak, p99 in µs | 4,116, 2,464, 2,869 | 2,900, 3,023, 3,797: within the noise | 5% |
| peak, the leader's cores | 10.4 | 10.6 | |
| highest, M a second | 4.11, 4.32, 4.23 | 2.50, 2.90, 2.48: -41% | 10% |
| relay, delivery p50 | 0.7 to 1.2 ms | 3 s, and all 16 fell behind | 20% of its rate |

### The cause

That is more than the table of costs seemed to explain. `perf record -e cpu-clock` for 2 s of such runs gave these shares of a core, in percent, as *Java / kernel / the cipher's library*. The kernel's share includes idle spinning.

| thread | the old tag | OpenSSL 3.0 | OpenSSL 3.5 | libgcrypt |
|---|---|---|---|---|
| the relay's sender | 25 / 56 / 0 | 15 / 22 / 49, and 7 in libc | | 15 / 36 / 47 |
| highest: a replicator | 22 / 28 / 0 | | 33 / 26 / 37 | 29 / 35 / 28 |
| highest: a follower's consensus thread | 55 / 19 / 0 | | 44 / 18 / 31 | 46 / 14 / 27 |
| highest: the leader's consensus thread | 87 / 11 / 0 | | 91 / 4 / 0 | 90 / 6 / 0 |

The time is inside the library, on threads that each carry the whole stream alone. A replicator goes from half of a core to all of it, and a follower's consensus thread from three quarters to nearly all.
The relay's sender had a sixth of a core to spare before. The table of costs misled in two ways:

- **It gives fifth percentiles, which are those of a core whose twin is idle.** Under load no twin is. OpenSSL 3.0's median for a full datagram was then 850 to 980 ns, not 512, while the old tag's was 210 to 300.
- **It is from a Zen 5.** Of the three machines in the timings below, the two that were asked were Zen 3, which has no AVX-512. There OpenSSL 3.5 runs the same AES-NI code as 3.0, and the profile puts a full datagram at about 1 µs.

Wrong guesses: the JDK's cipher was not in use; a node's Java time for a datagram did not visibly grow, so the key cache, the extra copy and the downcalls are not the bulk; and the relay's one thread
shows the whole cost, so no lock is needed to explain it.

### Options

These are ns to encrypt from C on the busy Zen 5, as *fifth percentile / median*. The candidates took turns in one process, and this is the middle of three runs.

| | 200 B | 1,472 B | verdict |
|---|--:|--:|---|
| OpenSSL 3.0, by EVP | 228 / 334 | 488 / 727 | |
| the same, past its parameter look-ups by `EVP_CIPHER_meth_dup` | 155 / 209 | 408 / 595 | Lost to libgcrypt. It is deprecated, and bypasses the host's providers. |
| **libgcrypt 1.10** | 127 / 161 | 408 / 464 | **Chosen where OpenSSL is 3.0 or absent.** It has vector AES without AVX-512, and a busy twin slows it least. Most Linux hosts have it. |
| OpenSSL 3.5 | 93 / 132 | 189 / 259 | Still the first choice. |
| AWS-LC 1.47, in one call | 90 / 124 | 196 / 254 | No quicker than OpenSSL 3.5, so fewer calls gain almost nothing. |

No library is shipped. Amazon's provider 2.5.0, Conscrypt 2.9.0 and netty-tcnative 2.0.86 all hide their library's functions; AWS-LC was timed by adding offsets from its symbol table, which is no way to call a cipher
in production. The FIPS build of Amazon's provider could not be had. AWS-LC's quick code needs AVX-512 too, so it would not have helped the Zen 3.

The second binding costs 162 lines. Through `Wire`, on the busy Zen 5, the medians of two runs fell from 370 to 440 ns to 170 to 220 at 200 B, and from 850 to 910 to 470 to 520 at 1,472 B.

### What libgcrypt gains by itself

One build was run with each library, through `KESTREL_LIBCRYPTO`, against 3757d773. That build also has the rest of this release's changes. These machines' hosts were busy, so the runs scatter widely. Brackets mark those in which the
machine waited for its host for over 200 core-seconds; one more such run, with OpenSSL 3.0, did not finish. A star marks a run that was profiled.

| | highest, M a second | median | relay, delivery p50 | peak (6 s), p50 / p99 in ms |
|---|---|--:|---|---|
| the old tag | 2.96, 3.40, 3.30\*, 3.61, 3.42, (1.35) | 3.40 | 16 subscribers: 1.9 ms\* | 2.4 / 10.1, (1.7 / 6.2) |
| OpenSSL 3.0 | 2.40, 2.34, 2.64, (1.59) | 2.40 | 16: 3.2 s\*; 13: 0.48 s | (22 / 1,618) |
| OpenSSL 3.5 | 2.87\*, 2.47, 2.12 | 2.47 | 16: 1.0 s; 13: 0.59 s | |
| libgcrypt | 2.50\*, 2.59, 2.54, (3.22, 1.83) | 2.54 | 16: 0.65 s\*, 1.7 s; 13: (0.96 s); **12: 0.5 ms** | 2.1 / 7.6, (33 / 118) |
| the JDK | 1.89 | 1.89 | | |

So the relay's sender gains: it spends 36% of its core on sending where it spent 22%, and holds at least three quarters of its former load. **The gain in the highest rate is within the noise,** and that rate is still
about a quarter below the old tag's on this processor. The peak's runs say nothing about an aim of 5%. With the JDK's cipher alone, this machine did not reach the peak's rate.

No library closes that gap without AVX-512. What could: fewer datagrams, by a larger `mtu`, which saves the fixed part of each; or encrypting the stream once for all followers, and sharing a follower's decryption among threads. None was tried.
A cluster with AVX-512 and a recent OpenSSL has not been timed.

## Traps

- OpenSSL frees its tables in an `atexit` handler, while the JVM's threads may still be encrypting. `OPENSSL_INIT_NO_ATEXIT` turns that off.
- A context is native memory. A `Cleaner` frees it, and a spare key is given its new key in place, so a flood of forgeries makes no new contexts.

## The whole release at the peak

This is all of 0.3.0 with libgcrypt against f74c9c26, alternately, by `kestrel bench --rate 2000000 --warmup 10s --seconds 8 --set disk_budget=1GiB`. The first round's host was contended.

| | f74c9c26 | 0.3.0 |
|---|---|---|
| p50, µs | 1,080; 926; 1,015 | 1,607; 927; 901 |
| p99, µs | 4,715; 2,535; 3,490 | 6,566; 2,599; 2,435 |
| longest wait with `--fault 2s:kill-leader`, ms | 23; 26; 22 | 32; 42; 22 |

## The cipher by itself, with jumbo frames

A throw-away build of 08f804869 set `Encryption.SINCE_VERSION` to 10, so that all its traffic had the old tag. It took turns with 08f804869 on 32 cores without AVX-512.
*Peak* had `--warmup 10s --seconds 5`, and *highest* `--rate 10000000 --sockets 8 --subscribers 1 --warmup 3s --seconds 3` on tmpfs. The host withheld cores in every run, so the last column matters.

| round | build | peak, p50 / p99 in ms | highest, M a second | core-seconds withheld |
|---|---|--:|--:|--:|
| 1 | the old tag | 6.8 / 31.6 | 3.99 | 114 |
| | encrypted | 4.3 / 15.9 | 4.30 | 67 |
| 2 | the old tag | 3.5 / 15.5 | 5.07 | 67 |
| | encrypted | 1.38 / 7.2 | 5.59 | 14 |
| 3 | the old tag | 1.31 / 5.4 | 4.95 | 22 |
| | encrypted | 1.40 / 5.4 | 4.65 | 23 |

Only the third pair had like conditions. There encryption cost 7% of the p50, 1% of the p99 and 6% of the highest rate. So the loss of 25 to 40% is no longer seen, but one pair cannot settle an aim of 5%. A relay's sending rate was not compared.

### Five more pairs

The same throw-away change was made to 900b635e2, and took turns with it on 32 cores of Zen 3, with libgcrypt. *Peak* had `--warmup 10s --seconds 6` on disk, and *highest* offered 9M from 8 sockets for 3 s.
*Relay* is the run above with 24 subscribers, which asks one thread for 12M deliveries a second. Cells are *the old tag; encrypted*. No run broke a promise.

| round | peak, p50 in µs | peak, p99 in µs | highest, M a second | relay, M deliveries a second | core-seconds withheld |
|---|--:|--:|--:|--:|--:|
| 1 | 2,114; 1,381 | 11,051; 5,042 | 5.0; 4.4 | 9.5; 8.2 | 78; 7.7 |
| 2 | 1,038; 996 | 2,736; 2,931 | 6.2; 7.6 | 11.6; 9.2 | 1.7; 0.5 |
| 3 | 1,077; 1,083 | 3,416; 4,460 | 5.4; 5.0 | 11.8; 8.3 | 4.3; 3.0 |
| 4 | 930; 973 | 2,312; 2,884 | 6.9; 7.4 | 11.7; 11.0 | 0.8; 0.5 |
| 5 | 807; 891 | 1,971; 2,372 | 6.2; 4.8 | 11.9; 10.5 | 0.2; 0.4 |
| the cost, over rounds 2 to 5 | **2%**; at worst 10% | **21%**; at worst 31% | **none**; at worst 22% | **17%**; at worst 30% | |
| the aim | 5% | 5% | 10% | 20% | |

Round 1 is left out of the cost, since its first half lost far more time to the host; its first run of the peak was made again, after 2,417 / 11,125.

- **The p99 misses its aim,** in all four pairs, by 0.2 to 1.0 ms. That was not traced. The encrypted run always came second, and the machine grew quicker from round to round, so the order does not explain it.
- The highest rate scatters by a quarter within each build, so these runs only show that the cost is smaller than that.
- The relay's cost is a lower bound, as the old tag came within 1 to 3% of all that was offered.
