# SEC-71: two attempts that differ by one site give its count and metrics

Fixed for the metrics. Open for the count.

- **Found by:** [the review of format 4](protocol-review-format-4.md), by a model.
- **How it showed:** By reading. An attempt that aborts after its trailer, as with `missed_floor` or `too_few_changed`, is not among the retry rule's sets. If the
  retry differs by one site, the two trailers give that site's count, and with the counts its metrics.
- **Cause:** Release 0.3.0 tracked trailers too. Format 4 dropped that with the search for permitted sets.

## Fix of the metrics (protocol)

Nothing needs the metrics before the vector, so they now open with it, under the retry rule.

A site packs all metric fields into one integer of 602 bytes for each metric. It adds a mask that is 16 bytes longer, from BLAKE3 of its vector's self seed, and
puts the result into one field of the trailer. That field has 3 further bytes for carries, and the trailer's masks and checksum cover it like any other. The first
reveal restores only the trailer secrets, which are one-way hashes of the self-mask secrets. It therefore shows the total plus all survivors' masks, of which one
honest site's hides the total to within 2^-128. After the second reveal, the leader subtracts the masks. A result outside the 602 bytes is a checksum failure.

The mask has no modulus. With one, the sum's carries would count the sites that wrapped, which depends on single values once the masks are known.

**Cost:** 19 bytes in an upload, and one hash for each survivor at the publication. The upload's test vector has changed, in both implementations.

## Why the count's protection cannot return

| Option | Verdict |
| --- | --- |
| Open the count with the vector too | The floor and the check of the plan divide by it before the vector may open. The bound sum gives the same difference approximately anyway. |
| Apply the retry rule to trailers | It stops training in plain use. With 4 sites, one absent and one idle, the attempt aborts with `too_few_changed`. The only set that can publish adds the absent site, and the rule forbids it. |
| Do so only after `missed_floor` | It would leave out live sites or wait, and protect nothing: counts stay the same between rounds, so the next round with that dropout gives the same difference. That was true of 0.3.0 too. |

These were compared by reasoning. A site whose count is confidential must report a rounded one, as the threat model says.

**Tests:** `test_metrics_open_only_with_the_vector` in `tests/protocol/test_participant.py`. `test_two_trailers_of_one_round_do_not_differ_by_one_site` in
`tests/protocol/test_disclosure.py` is an expected failure, and is the case of the second row.
