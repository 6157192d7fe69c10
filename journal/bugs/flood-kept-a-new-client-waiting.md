# A flood of connections kept a new client waiting

**Found by.** a model's reading of the manual

**How it showed.** A new client had no answer in 5 s while strangers opened connections.

**Cause.** The kernel's queue and the line for handshakes were both first come, first served, at four for each turn of the loop.

**Fix.** The controller accepts 64 in a turn, and lets only four from each address into the line for handshakes. An address may have 2,000 waiting, each for 10 s.

**Test.** `tests/api/test_new_connections.py`.

**Cost.** Waiting connections hold descriptors, where they lay in the kernel's queue.

**What is left.** A flood from the client's own address, or from very many, still delays it. Before the handshake there is nothing else by which to tell them apart.
