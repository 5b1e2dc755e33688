"""A dense PyTorch workload for record.py. The planner's margins were not tuned on it."""

import torch
from torch import nn

VOCABULARY_SIZE, WIDTH, SEQUENCE_LENGTH, BATCH_SIZE, STEP_COUNT = 64, 96, 16, 4, 5


class Transformer(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0.0, batch_first=True, norm_first=True)
            for _ in range(2)
        )
        self.output = nn.Linear(WIDTH, VOCABULARY_SIZE)

    def forward(self, tokens):
        states = self.embedding(tokens)
        mask = nn.Transformer.generate_square_subsequent_mask(tokens.shape[1])
        for layer in self.layers:
            states = layer(states, mask, is_causal=True)
        return self.output(states)


def create_model():
    torch.set_num_threads(1)
    torch.manual_seed(0)
    return {name: values.numpy() for name, values in Transformer().state_dict().items()}


def generate_sequences(site_index, version):
    """Sample a Markov chain whose transition logits are partly shared and partly the site's."""
    shared, own = (
        torch.randn(VOCABULARY_SIZE, VOCABULARY_SIZE, generator=torch.manual_seed(seed))
        for seed in (0, 1 + site_index)
    )
    transitions = torch.softmax(3 * shared + own, dim=1)
    torch.manual_seed(10_000 * (version + 1) + site_index)
    tokens = [torch.randint(VOCABULARY_SIZE, (STEP_COUNT * BATCH_SIZE,))]
    for _ in range(SEQUENCE_LENGTH):
        tokens.append(torch.multinomial(transitions[tokens[-1]], 1)[:, 0])
    return torch.stack(tokens, dim=1)


def train_model(arrays, site_index, version, learning_rate):
    network = Transformer()
    network.load_state_dict({name: torch.from_numpy(values) for name, values in arrays.items()})
    optimizer = torch.optim.Adam(network.parameters(), learning_rate)
    for batch in generate_sequences(site_index, version).split(BATCH_SIZE):
        optimizer.zero_grad()
        logits = network(batch[:, :-1])
        nn.functional.cross_entropy(logits.flatten(0, 1), batch[:, 1:].flatten()).backward()
        optimizer.step()
    return {name: values.numpy() for name, values in network.state_dict().items()}
