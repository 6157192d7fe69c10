"""A rank of a PyTorch DDP gang that notes when each step ends: `gang_steps.py FILE WAIT_S`.

With a wait in each step it uses little CPU, as a program that feeds a GPU may.
"""

import sys
import time
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn

TIMEOUT_S = 5

torch.set_num_threads(1)
dist.init_process_group("gloo", timeout=timedelta(seconds=TIMEOUT_S))
model = nn.parallel.DistributedDataParallel(nn.Sequential(nn.Linear(256, 256), nn.Linear(256, 1)))
wait_s = float(sys.argv[2])
inputs = torch.randn(64 if wait_s else 4096, 256)
with open(f"{sys.argv[1]}-{dist.get_rank()}", "w", buffering=1, encoding="ascii") as ends:
    while True:
        model(inputs).square().mean().backward()
        time.sleep(wait_s)
        print(time.time(), file=ends)
