# PROM-107: failing steps, misleading messages and contradictions of the manual

Found by independent tests, run by models: a retail pilot, the dashboard in a browser, a check of the assumptions about
dependencies, and a list of all promises. The fixed commands, and the procedure from a backup over the loss of all disks to
further training, were then run on three replicas with two training jobs. So was `recover --version`, with the dashboard open, and
`archive check` against MinIO in another region.

## Commands

| Fault | Fix | Test |
| --- | --- | --- |
| With `--frozen`, an ordinary PyTorch `fit` failed at every site. | The adapter deletes their gradients before each optimizer step. Clearing `requires_grad` came first, but a review showed that reentrant checkpointing then trains no layer behind a frozen one. A further test showed that a closure computes them after that hook, so it is wrapped too. They still enter `clip_grad_norm_(module.parameters())`, as in 0.4.0. | `test_ordinary_fit_trains_only_the_tensors_that_the_federation_does_not_freeze` |
| `model replace --frozen` called a tensor removed. | It compared only the trained parts, and now follows a tensor between the parts. | `test_tensor_that_changes_its_part_keeps_the_layout` |
| No note on a derived `max_colluding_sites`, sites without a group, a diverging server step or `0,01`. `max_sites_per_organization` was "unknown". | Each has its note or error. | `tests/administration/test_change_notes.py` |
| No warning after a failed scheduled evaluation. | The state lists such jobs, for `evaluation_failed`. Listing the records at each poll would grow without bound beside a paused job. | `test_page_plots_scheduled_evaluations_and_names_a_failure` |
| A task that sites refuse without noise advised `regroup`, and seemed to blame only two. | A group is dropped at its first refusal. The message says that the omitted sites may refuse too. | `test_refusal_of_an_exact_sum_does_not_advise_a_regrouping` |
| `model tag` and `model get --version` refused a tag, and `site check` the `--job` of `site run`. | They accept them. | `tests/cli/test_option_forms.py` |
| The restart steps omitted that `accept-loss` precedes `coordinator replace`. `--follow` called a missing file unchanged. The help of `--frozen` was wrong. | Text. | None |
| `archive.json` was refused with a regular expression, and an unknown key had no position. | Each rule is in words. The key stays unnamed, because it may be a credential, but its object and the valid keys are given. | `test_invalid_prefix_is_explained_without_a_regular_expression`, `test_invalid_config_is_refused_without_its_values` |
| A wrong region and a lifecycle rule were not named, and any 404 counted as a lost object. | Their error codes have causes. Only `NoSuchKey` or an empty 404 is a loss. Requiring the code came first, and a case of LOSS-98 showed that it hid the losses of a server that sends none. | `test_refused_read_names_its_cause_and_is_no_loss` |
| Without time zone files, `TZ=Europe/Berlin` meant UTC. | `--available` is refused. It asks libc, because `zoneinfo` may find other files. | `test_hours_in_a_time_zone_without_a_file_are_refused` |
| A standby trainer ignored the cgroup's memory limit. | The site's processes count against it. Not run under a real limit. | `test_memory_for_a_standby_is_within_the_limit_of_the_control_group` |

Fixed earlier: the site's backup list, `load_model`'s job and its tag, `--follow` after a deletion, and the note of `job create`.

Not fixed: Typer 0.16.0 to 0.20.1 prints `\[required]` in `--help` whenever Rich is installed. 0.37.1 does not. The lock file of the
extras has 0.20.1, so the lower bound stays.

## Dashboard

It now plots `secagg evaluate` on curves of its own, since those results come from other sites. It draws 8,000 points in all instead of
240 a curve, and names omitted metrics, failures and merged points. It refuses an unknown `--job`, keeps the scroll position and 7 digits of
a large value, fits 390 px, says that the search covers five versions, and drops a discarded history's evaluations at once.
`tests/dashboard` covers these, except the last two.

## Contradictions

| No. | Between | Resolution |
| --- | --- | --- |
| 1 | "Sees only the sum" and the threat model | The README and concepts.md point to several sums and SEC-10. |
| 2 | P1 and P5, and recoveries | The promises stand. concepts.md says that each client refuses a recovery's loss until its owner accepts it. |
| 3 | "Keeps every version" and the archive | storage.md says "without the archive". |
| 4 | "Continues with a majority" and the wait | concepts.md says "needs", and names HANG-110 under P6. |
| 5 | Three wordings of P4 | P4 has its original wording, with PROM-20 and HANG-120. |
| 6 | `round_seconds` and a late version | reference.md calls it the deadline, and links PROM-20. |
| 7 | P6 and rounds of 8 s | PROM-95 is named under P6. |
| 8 | P7's "three exceptions" | P7 has its original wording. The exceptions are IDs. |
| 9 | Uniform samples and shared links | jobs.md says when samples are not uniform. The product is unchanged. |
| 10 | A committed upload "is counted" | It is, unless the attempt aborts and publishes nothing (P4). |
| 11 | No sum over a subgroup, and the retry rule | A real limit. The manual promises one attempt's sums; threat-model.md and SEC-9 state the rest. |
| 12 | Closed sites in a sample | They can fill one, and then withdraw. Both pages say so. |
| 13 | A sample of connected sites | Absent sites fill it (concepts.md, enroll.md). |
| 14 | `config` and a reused result | The code trains again if the configuration changed; phases.md omitted that. |
| 15 | `min_changed_sites` | reference.md links its limits. The changelog's line is about 0.4.0. |
| 16 | A second vector | site-checks.md names SEC-10. |
| 17 | An old `privacy-budget.bin` | Fixed: the greater of two counts applies. running.md says so. |
| 18 | "Cannot be undone" | revoke.md names the two procedures after which it must be repeated. |
| 19 | Reads without a quorum | No longer true: with one replica down and another's etcd failing, the third answered three reads in 36 s, with the warning. |
| 20 | "No known loss" | The README lists the losses. |
| 21 | An interrupted backup | Fixed with WRONG-70: the dry run accepts it. |
| 22 | `audit` omits or repeats | Fixed: reads need a quorum, and a command takes effect once. |
| 23 | The floor and `error_bound` | encoding.md gives the six deviations, and links PROM-25. |
| 24 | The archive "bounds" the disks | storage.md says what still grows. |
| 25 | The migration needs all replicas | All that 0.3.0 has not removed. |
| 26 | "A small federation" | The pages give 775 sites. |
| 27 | Exit codes | 2 is for a command line that cannot be parsed, and 1 for a refused value. |
| 28 | Phases and states in metrics.md | The page now has them. |

Restored, because they still hold: the command log and a backup's commands, the copies of lost versions, reads and the digest of
`model get`, logs, core dumps and synced audit lines, the reach of a revocation, an understated epsilon, and the limits of degraded nodes.
