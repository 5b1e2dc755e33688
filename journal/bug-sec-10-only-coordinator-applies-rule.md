# SEC-10: only the coordinator applied the retry rule

**Found by** reading the documents against the requirements, by a model.

**Cause.** A member checked each run by itself, so two attempts gave a lying coordinator any site's update.

**Fix.** A member stores each set before it reveals, and refuses a later one that breaks the rule. A waiver carries the authority's
signature of one base and the named sets. Up to 32 sites, all sampled, any two groups of t members share an honest one, so two sums on one
base always have the required difference. The rest cannot be closed by records; [the design](retry-design.md#what-no-record-prevents) has
the argument.

**Test.** `tests/site/test_retry_enforcement.py`, with the production site and a mock coordinator.
`test_second_sum_on_an_unchanged_model_is_refused` is an expected failure for the rest.

**Cost.** A site writes `guard.bin` up to three more times in a round, twice during the reveal. `retry allow` needs the authority.

## Why the rest stays open

**Attempt.** Members also applied the rule to the sums on equal and [similar](retry-design.md#which-bases-are-equal) models under any head. The expected
failure then passed. The same test with one changed value in the published model got its confirmation again, so the attempt was dropped.

**Proof.** Let the coordinator open R on model M, and publish under R's certificate a model M' on which site x computes the same update: it may change
a value that no trainer reads, by any amount. It then asks for R - {x} on M'. Compare an honest run, in which the inputs of two honest survivors make the
average M', and x then drops out. A member sees only keys, ciphertexts, survivor sets and models, and the other sites' inputs are hidden from it by design. Its view
is therefore the same in both runs, for any member other than those two, and t members suffice without them once the committee has t + 2. If members refuse the first
run they refuse the second, and one dropout stops an honest federation, against P7. If they accept it, the coordinator has x's update.

So no rule at the members closes this while the certificate does not cover the arithmetic. That takes a verifiable sum, such as homomorphic commitments to every
update, or noise, which P2 forbids. Picking another committee above 32 sites is a second route to the same result, so closing only that one gains nothing.
