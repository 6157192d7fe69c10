"""Five ways to keep a GPU busy, which queue more or less work: `gpu_training.py KIND`."""

import sys
from itertools import count

WIDTH, LAYERS, BATCH = 8192, 8, 16_384
WARM_STEPS = 3


def llama(reads_loss):
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM

    shape = LlamaConfig(
        hidden_size=2048, intermediate_size=5504, num_hidden_layers=16, num_attention_heads=16
    )
    with torch.device("cuda"):
        model = LlamaForCausalLM(shape).to(torch.bfloat16)
        tokens = torch.randint(shape.vocab_size, (8, 2048))
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-5, fused=True)
    while True:
        for _ in range(1 if reads_loss else 4):
            loss = model(input_ids=tokens, labels=tokens, use_cache=False).loss
            loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        yield loss.item() if reads_loss else None


def products(graphed):
    import torch

    with torch.device("cuda"):
        layers = [torch.nn.Linear(WIDTH, WIDTH, dtype=torch.bfloat16) for _ in range(LAYERS)]
        inputs = torch.randn(BATCH, WIDTH, dtype=torch.bfloat16)
    model = torch.nn.Sequential(*layers)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-6)

    def step():
        optimizer.zero_grad(set_to_none=False)
        model(inputs).square().mean().backward()
        optimizer.step()

    if graphed:
        graph, stream = torch.cuda.CUDAGraph(), torch.cuda.Stream()
        torch.cuda.synchronize()
        with torch.cuda.stream(stream):
            for _ in range(WARM_STEPS):
                step()
        with torch.cuda.graph(graph, stream=stream):
            step()
    for number in count(1):
        graph.replay() if graphed else step()
        yield torch.cuda.synchronize() if graphed and number % 50 == 0 else None


def jax_products():
    import jax
    import jax.numpy as jnp

    def normal(seed, rows):
        return jax.random.normal(jax.random.key(seed), (rows, WIDTH), jnp.bfloat16)

    def loss(weights, values):
        for each in weights:
            values = values @ each
        return jnp.square(values).mean()

    @jax.jit
    def step(weights, inputs):
        return jax.tree.map(lambda w, g: w - 1e-6 * g, weights, jax.grad(loss)(weights, inputs))

    weights = [normal(layer, WIDTH) / WIDTH**0.5 for layer in range(LAYERS)]
    inputs = normal(LAYERS, BATCH)
    while True:
        weights = step(weights, inputs)
        yield None


KINDS = {
    "llama": lambda: llama(reads_loss=True),
    "llama-accumulating": lambda: llama(reads_loss=False),
    "products": lambda: products(graphed=False),
    "graph": lambda: products(graphed=True),
    "jax": jax_products,
}

if __name__ == "__main__":
    for number, _ in enumerate(KINDS[sys.argv[1]]()):
        if number >= WARM_STEPS:
            print(f"step {number}", flush=True)
