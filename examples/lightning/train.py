"""A small Lightning job that knows nothing of wattlease. On SIGTERM, Lightning saves and exits.

The same command starts and resumes. An epoch is one batch, since Lightning cannot resume within an
epoch without repeating some of it.
"""

import argparse
import hashlib
import time
from pathlib import Path

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=1000)
parser.add_argument("--step-s", type=float, default=0.05, help="stands in for a real step's work")
options = parser.parse_args()


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(16, 1)

    def training_step(self, batch):
        print("step", self.global_step + 1, flush=True)
        time.sleep(options.step_s)
        data = torch.randn(8, 16, generator=torch.Generator().manual_seed(self.global_step))
        return (self.layer(data) - data.sum(1, keepdim=True)).square().mean()

    def configure_optimizers(self):
        return torch.optim.Adam(self.parameters(), lr=0.01)


torch.manual_seed(0)
model, last = Model(), Path("saved/last.ckpt")
saving = ModelCheckpoint(last.parent, save_last=True, save_on_exception=True, every_n_epochs=10**9)
trainer = lightning.Trainer(
    accelerator="cpu",
    max_steps=options.steps,
    max_epochs=-1,
    callbacks=[saving],
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
)
trainer.fit(model, [0], ckpt_path=last if last.exists() else None)
weights = b"".join(each.detach().numpy().tobytes() for each in model.parameters())
print("weights", hashlib.sha256(weights).hexdigest(), flush=True)
Path("done").touch()
