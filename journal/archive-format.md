# The checkpoint archive stays our own

**Problem.** `shards/pack.py` turns a checkpoint's folder into one stream, in 195 lines and a format of its own. A library would be less to keep,
if 0.1.0's checkpoints could still be read and checkpoints were no slower.

**Tried:** the standard library's `tarfile` in stream mode, since a shard is hashed and sent as it is made. `python bench/archive.py`,
medians of 3, on tmpfs, on a busy 32-core AMD EPYC virtual machine:

| seconds to pack / unpack | 1 file of 1 GB | 20,000 files of 4 kB |
| --- | --- | --- |
| ours | 0.53 / 0.59 | 0.48 / 0.41 |
| `tarfile`, 64 KiB buffers | 0.62 / 0.83 | 1.02 / 1.27 |
| `tarfile`, 1 MiB buffers | 0.61 / 0.71 | 1.74 / 2.17 |
| `tarfile`, its default 10 KiB block and 1 MiB copies | 2.99 / 2.07 | 0.86 / 1.00 |

The trial flatters `tarfile`. Ours walks the folder twice, to give the store a size in advance, and checks every file for links. The trial does neither.

**Chosen: keep ours.** With its best buffers, `tarfile` takes 1.2 to 1.4 times as long on a large file and 2 to 3 times on small ones. Nor would it remove code:

- The agent is root and the job is not, so every file is opened relative to its open parent. `tarfile`'s own walking and extracting go by path,
  so our walker and writer would stay. It would replace only the headers, which are two `struct` formats.
- A parked job may hold a checkpoint from 0.1.0 for any length of time, so the old reader would stay too.

`zipfile` and libarchive were not tried, as both reasons apply to them too.
