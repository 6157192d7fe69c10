"""PyTorch DDP on gloo, paused between steps and checkpointed by wattlease.

Start it directly for one process a server, or through torchrun for several. Outside wattlease
the calls on `job` do nothing.
"""

import argparse
import hashlib
import os
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

from wattlease.job import Job


def maximum(numbers: list[int]) -> list[int]:
    """The all-reduce with which the ranks agree to pause or checkpoint at the same step."""
    tensor = torch.tensor(numbers)
    dist.all_reduce(tensor, dist.ReduceOp.MAX)
    return tensor.tolist()


def batch(step: int) -> tuple[torch.Tensor, torch.Tensor]:
    """It depends only on the step and the rank, so a resumed run sees the same data."""
    generator = torch.Generator().manual_seed(step * dist.get_world_size() + dist.get_rank())
    inputs = torch.randn(64, 32, generator=generator)
    return inputs, inputs.sin().sum(dim=1, keepdim=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=3000)
    parser.add_argument("--step-s", type=float, default=0.02, help="stands in for a large model")
    parser.add_argument("--timeout-s", type=float, default=30, help="of each collective")
    options = parser.parse_args()

    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(32, 128), nn.Tanh(), nn.Linear(128, 1))
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-3)
    step = 0

    job = Job(maximum)
    if job.restore_folder:
        state = torch.load(job.restore_folder / "state.pt")
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])
        step = state["step"]
        print(f"resumed at step {step}", flush=True)

    def save(folder: Path) -> None:
        state = {"model": model.state_dict(), "optimizer": optimizer.state_dict(), "step": step}
        if os.environ.get("LOCAL_RANK", "0") == "0":
            torch.save(state, folder / "state.pt")

    job.wait_for_gang()
    dist.init_process_group("gloo", timeout=timedelta(seconds=options.timeout_s))
    parallel = nn.parallel.DistributedDataParallel(model)
    while step < options.steps:
        job.safe_point(save)
        inputs, targets = batch(step)
        loss = nn.functional.mse_loss(parallel(inputs), targets)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        time.sleep(options.step_s)
        step += 1
        job.progress(step * options.step_s)
        if step % 100 == 0:
            print(f"step {step} loss {loss.item():.4f}", flush=True)

    weights = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
    print(f"weights {hashlib.sha256(weights).hexdigest()}", flush=True)
    # It holds the group, whose threads can abort or hang the exit if they outlive the next call.
    del parallel
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
