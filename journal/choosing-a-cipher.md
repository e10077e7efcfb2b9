# Choosing a cipher

**Problem.** At the peak a leader checks about 0.9M small datagrams a second and sends 0.4M full ones, and may allocate nothing. [Encryption](encrypted-datagrams.md) should cost the peak's p50 and p99 under 5%, the highest rate under 10%,
and a relay's sending rate under 20%. We write no primitive, and a release must run with only a JDK.

## Candidates

These are ns to encrypt one message from C, with 24 bytes of associated data: the best of 300 rounds on one core of a busy EPYC with AVX-512. All are Debian 12's.

| AES-GCM from | 64 B | 200 B | 1,400 B | verdict |
|---|--:|--:|--:|---|
| OpenSSL 3.0, by EVP | 189 | 221 | 477 | **Chosen.** Nearly every host has it, and later versions are much quicker. |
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

## Traps

- OpenSSL frees its tables in an `atexit` handler, while the JVM's threads may still be encrypting. `OPENSSL_INIT_NO_ATEXIT` turns that off.
- A context is native memory. A `Cleaner` frees it, and a spare key is given its new key in place, so a flood of forgeries makes no new contexts.
