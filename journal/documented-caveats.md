# Which documented caveats are faults

Every caveat of the README, the threat model and the guides was read against one question: is it a wrong
result, a loss or a leak under default settings, and can it be removed while an exact sum is published?

## Fixed

| Caveat | Change |
| --- | --- |
| The error is one ulp of the tensor's largest value | One ulp of each value |
| A reader recovers 52 to 98% of bfloat16 updates from the delta | The delta is a function of the two models. |
| A site can claim any sample count; a diverged site poisons the sum | Bugs are caught by the outlier rule. |
| A calibration hides a typical site | It did not with many tensors; one factor for each site. |
| A metric that one site reports is published as it is | It needs three sites. |
| The retry rule compares pairs only | No combination of sums may give one site. |
| A retry can need the operator | Only if no permitted set exists |
| Nodes disable core dumps | Piped dumps too, and at sites |
| Do not run a copy of a site's directory | The copy is detected. |
| Excluded PyTorch layers live in memory | They are saved. |

## Inherent in an exact sum

| Caveat | Why |
| --- | --- |
| A value, tensor or metric that one site changes; many rounds; few sites with discrete updates; totals from integer-valued means | The exact average holds that information. Removing it takes noise, which breaks the accuracy floor. |
| A dishonest site poisons the sum | Checking a hidden input needs a range proof over 20M values. It is an attack, not a default. |
| Everything under "a lying coordinator" | It needs an attack too, and no site can check the arithmetic of a sum that it cannot see. |

## Neither inherent nor fixed

| Caveat | Why it stays |
| --- | --- |
| A site that restarts between two revealed attempts with equal sets discloses the difference of its two results | That is its training's randomness, not its update. Counting it as another site would stop a federation of up to 8 sites after a restart, until an operator acts. |
| A lost version and its replacement are two sums on one base | The lost survivor set is unknown by definition. Each site decides, with `accept-loss`. |
| The floor is 3e-5 M at 6,000 sites; float64 updates below 1e-283 can miss it | The default sample is at most 600. The first needs words above 32 bits, the second a step that float64 cannot scale by. Both stay within `error_bound`. |
| A write can be lost if every disk that held it is lost or rolled back | No replicated store survives that. |
| The state record holds the total count in clear | The coordinator must know it to divide. |
