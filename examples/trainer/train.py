"""A small job for Hugging Face's Trainer that knows nothing of wattlease.

With `enable_jit_checkpoint`, SIGTERM makes Trainer save and return. The same command starts and
resumes.
"""

import argparse
import hashlib
import time
from pathlib import Path

import torch
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainerCallback, TrainingArguments

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=1000)
parser.add_argument("--step-s", type=float, default=0.05, help="stands in for a real step's work")
options = parser.parse_args()


class Pace(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        print("step", state.global_step, flush=True)
        time.sleep(options.step_s)


torch.manual_seed(0)
no_dropout = {"resid_pdrop": 0.0, "embd_pdrop": 0.0, "attn_pdrop": 0.0}
config = GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=1, n_head=1, **no_dropout)
model = GPT2LMHeadModel(config)
texts = [{"input_ids": row, "labels": row} for row in torch.randint(32, (64, 8))]
arguments = TrainingArguments(
    "saved",
    max_steps=options.steps,
    enable_jit_checkpoint=True,
    save_strategy="no",
    save_total_limit=1,
    use_cpu=True,
    logging_strategy="no",
    disable_tqdm=True,
)
trainer = Trainer(model, arguments, train_dataset=texts, callbacks=[Pace()])
trainer.train(resume_from_checkpoint=any(Path("saved").glob("checkpoint-*")))
# `train` also returns when it has been told to stop.
if trainer.state.global_step >= options.steps:
    weights = b"".join(each.detach().numpy().tobytes() for each in model.parameters())
    print("weights", hashlib.sha256(weights).hexdigest(), flush=True)
    Path("done").touch()
