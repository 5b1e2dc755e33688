# Review of format version 2: two ways in which training stalled

An independent review by a model that wrote none of the code. It read the round state machine, the
encoding, the trailer, both reveals, the leader's publication and the site's run handler against
`protocol.md`, `encoding.md`, `outliers.md` and `threat-model.md`. It did not read the C kernel, the
delta's code or the ingest path.

## A late extension aborted every attempt

A slow site is counted if its *base part* fits the upload window. After a jump the leader waits for its
extension. If the site stayed connected but could not send that by the deadline, the attempt aborted
with `deadline_passed`. Only `extension_missing` turned splitting off, so the retry had the same encoding.

8 sites, one with an uplink of 22 to 24 bits a parameter a round, and a 100-fold jump, in virtual time:

| Code | Attempts after the jump |
| --- | --- |
| Before | `deadline_passed` in all 4 that were run |
| The deadline gives `extension_missing` while the leader waits for extensions | One abort, then a version |

That was not enough with 4 sites, where the retry rule permits no set without the slow site. Splitting
was off only in the attempt right after the abort, so `extension_missing` and `retry_rule` alternated, and
each split attempt revealed the set that `secagg retry allow` would have cleared. The abort now drops the
amplitude history, as a change of scale does, so nothing is split until a version is published. This
removed the planner's `can_split` parameter. The price is the wider margin of a new history in the next round.

Such a federation still waits for the operator. Extending the deadline would avoid that, but an attempt
must end within `round_seconds`. `tests/deterministic/test_extensions.py` has both cases.

## Several large healthy sites aborted every attempt

The leader bounds the largest survivor by the smaller of the plain sum and the highest limit. The highest
limit is that of a site outside the previous run, which exceeds the refused size in samples below about
100. The plain sum of two or more large sites exceeds it too. Every site was within its own limit, so
none withdrew, and a retry with the same sample repeated the abort.

`possible_outlier` in 50 pairs of consecutive runs, with counts of 2,000 and 12 million:

| Sites | 2 large | 3 large | 6 large |
| --- | --- | --- | --- |
| 10, 20 or 30 | 0 | 0 | 0 |
| 50 | 13 | 50 | 27 |
| 70 | 50 | 50 | 49 |
| 100 | 1 | 2 | 0 |
| 200 or 600 | 0 | 0 | 0 |

| Option | Verdict |
| --- | --- |
| The leader uses the limits that the survivors were sent | Not built. It still costs one attempt in each round, and one new site in the retry restores the stall. |
| The lower limit for all sites, always | Not built. Among 10 equal sites it is 1,700 times their count, so a new 6,000-fold site would never enter. |
| **The lower limit for all sites if the previous plain sum exceeds it** | Chosen. The large sites have then raised the typical size, so the limit stays above 12 million. |

`tests/protocol/test_outliers.py` now finds no abort at 10 to 600 sites. A calibration has no plain sum, so
the first version of such a federation can still cost one attempt; so can a sample that gains several large sites.

## The specification

`protocol.md` lacked `Endpoints.is_sender_degraded`, and used L for both the committee's size and a
rotation's length. It did not tell a site to refuse second `size_limits` in a run. This implementation
refuses them; one that did not would give a lying coordinator a sample count in one run, not one bit.

## Checked without a finding

- **By reading:** a wrong published value, P3 across the two reveals, masks of the two parts and of resumed
  uploads, sizes of uploads, and disclosures beyond those in the threat model.
- **In virtual time:** the leader crashed, lost its disk or was isolated during a retry with deferred uploads:
  while they were held, after their release, in the reveal phase and in the publish phase. All 24 runs
  published without another abort, with the expected survivors. These runs are not in the suite.

## Seen in the code, not reproduced

- Each node computes `size_limits` with `math.pow`, and a site refuses a repeated `UploadRequest` that differs.
  Nodes whose C libraries round differently would make sites withdraw after they change nodes.
- A set that format version 1 revealed in an aborted attempt has no `secagg/revealed/` record, so a later
  revert to that model forgets it.
