# The shard digest is BLAKE3

A shard is hashed by its sender and by each store, in the thread that moves the bytes. A checkpoint
must reach 70% of the speed of plain copies, which ran at about 1 GB/s here.

`python bench/checkpoint.py --digests`, on one core of an EPYC with SHA instructions:

| digest | GB/s |
| --- | --- |
| BLAKE2b (hashlib) | 0.95 |
| SHA-256 (hashlib) | 1.59 |
| BLAKE3 (the `blake3` package) | 6.69 |

At 4 GB, SHA-256 would take 2.5 s of a 4 s write, in series with the reads and sends. BLAKE3 takes
0.6 s. The whole write was built and timed with BLAKE3 only.

A separate trial gave 55 GB/s for XXH3-128 on a block in cache. It was turned down because the digest
also authenticates the bytes: only the digest is signed, and that needs a cryptographic hash.

## The first benchmark runs

| run | plain, in turn | plain, at once | stores | against the faster |
| --- | --- | --- | --- | --- |
| 3 rounds, medians | 14.71 s | 3.94 s | 4.10 s | 96% |
| 5 rounds, medians | 13.33 s | 5.52 s | 5.15 s | 107% |

Copying in turn took from 6.5 to 32 s, and we did not find out why. Against it the stores would look
three times as fast as plain copies, so the benchmark compares with the faster way.

A store starts writeback every 16 MiB, so that the final fsync has little left. This was in the first
version, and its effect was not measured alone.
