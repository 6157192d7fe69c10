"""PyTorch DDP that knows nothing of wattlease: `plain_ddp.py TIMEOUT_S STEPS STOP_FILE`."""

import hashlib
import os
import sys
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn

timeout_s, steps, stop_file = float(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
torch.set_num_threads(1)
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(256, 512), nn.Tanh(), nn.Linear(512, 1))
optimizer = torch.optim.Adam(model.parameters(), lr=1e-3)
dist.init_process_group("gloo", timeout=timedelta(seconds=timeout_s))
parallel = nn.parallel.DistributedDataParallel(model)
generator = torch.Generator().manual_seed(dist.get_rank())
for step in range(1, steps + 1):
    inputs = torch.randn(1024, 256, generator=generator)
    optimizer.zero_grad()
    nn.functional.mse_loss(parallel(inputs), inputs.sin().mean(dim=1, keepdim=True)).backward()
    optimizer.step()
    if step % 10 == 0:
        os.write(1, b"step %d\n" % step)  # In one call, since ranks may share a log.
        stopping = torch.tensor(int(os.path.exists(stop_file)))
        dist.all_reduce(stopping)
        if stopping:
            break
weights = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
print(f"weights {hashlib.sha256(weights).hexdigest()}", flush=True)
# It holds the group, whose threads can abort or hang the exit if they outlive the next call.
del parallel
dist.destroy_process_group()
