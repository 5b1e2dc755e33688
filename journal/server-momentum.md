# Server momentum and learning rate

## Problem

Plain averaging needs 20 rounds for a held-out loss that a look-ahead reached in about 11. A faster optimizer must keep the survivors' exact average derivable
from the published history, and cost a slow site at most one more bit a parameter.

## Options

Plaintext training of the dense forecaster (160 sites, samples of 40, 1,000 items, seed 0). The count is the first round at or below plain averaging's loss after 20.

| Design | Learning rate | Momentum | Rounds |
| --- | --- | --- | --- |
| Look-ahead: sites train from `x + momentum * (x - previous)` | 1 | 0.5 | 12 |
| Look-ahead | 1.5 | 0.5 | Over 14; it oscillates |
| At publication | 1 | 0.5, 0.6, 0.7, 0.8 | 12, 12, 13, over 14 |
| At publication | 1.5 | 0.3, 0.5, 0.6 | 11, 10, 11 |
| At publication | 2 | 0 | Diverges from plain averaging's loss |
| **At publication** | **2** | **0.4** | **9** |

Momentum alone gains 8 rounds in both designs. The learning rate alone gains nothing, and adds 3 more only at publication.
The look-ahead was tried only in plaintext. It would also make each site hold two versions, and train from a model that is not published.
At publication, sites do not change at all, and the leader reads one more recent model.

## The rule for each value

- **Only values that the plain average changes get momentum.** Textbook momentum moves an untouched embedding row for about 16 more rounds, which makes sparse deltas dense.
  With momentum above 0.5, a change of one ulp also rounds back to one ulp, so an untouched bfloat16 value would drift for ever.
- That rule is ambiguous if the two terms cancel, because a reader would infer no change. Such a value moves by one ulp, which the delta codes as raw bits.
- **Only tensors with both signs in the base and among the survivors get the step.** It could make a variance negative. The survivors' signs alone were not enough,
  because one site with a bug can change them. The manifest lists the tensors.
- The delta's grid is scaled by the learning rate, so that the derived average keeps its floor and the learning rate costs no bits.
- A revert, a replacement or an unreadable previous version gives a step without momentum, and the manifest says so. No optimizer state is stored.

## Result

`docs/operating/training.md` has the table from `benchmarks/server_momentum.py`, on three seeds that did not select the settings.
Momentum 0.8 misses the limit of one bit in a catch-up delta (1.4 more), and also trains worse. Coding the delta against the predicted step would save that in one delta,
but not in a catch-up, so it was not built.

## Rounds and accuracy in 0.4.0

Integer tensors and tensors with only one sign, such as variances, stay plain averages. A revert or a replacement ends
the momentum for two versions, and an unreadable previous version for one.

`Client.load_average` derives the exact average from the history, and the manifest's error bounds refer to it. It meets
the accuracy floor with two ulps instead of one, divided by the learning rate if that is below 1.

`python -m benchmarks.server_momentum` trains the dense synthetic forecaster through the real encoder, on 40 of 160
sites, with three seeds. It counts the rounds to the held-out loss that plain averaging has after 20, and the bits a
parameter that a slow site downloads to catch up four versions. Uploads do not grow.

| `server_learning_rate` | `server_momentum` | Rounds | Download, bits |
| --- | --- | --- | --- |
| 1 | 0 | 20, 20, 20 | 12.6 |
| 1 | 0.5 | 13, 13, 13 | 13.3 |
| 1.5 | 0.5 | 10, 9, 10 | 13.1 |
| 2 | 0.4 | 8, 8, 10 | 12.8 |
| 1 | 0.8 | Over 20, 18, over 20 | 14.0 |
| 2 | 0 | Over 20 | 12.3 |
