# SEC-61: A document that the cluster refused blocked every later revocation

- **Found by:** An independent test of the limits, run by a model.
- **How it showed:** After `revoke site-33 --set sample_size=32` with 4,096 float64 tensors, or `renew --all` with 66,000 sites, `revoke --operator alice` failed for good.
- **Cause:** The authority recorded a document before anything had checked its size. It then sent roster and policy as one command, revocations and renewals as another, and stopped at the first failure.
- **Fix:**
  - If either command fails, its revoking part is sent alone, and the second command is sent whatever became of the first. The error says whether every revocation arrived.
  - A policy key that the operator sets is checked against the model's header before it is recorded. A revocation by itself is never refused for that.
  - A roster cannot grow beyond one command. The list of renewals drops the sites that were renewed first, and a single renewal that does not fit is refused.
  - The leader's limit on the state's size no longer applies to a revocation, and a signed document cannot be padded to fill the state.
- **Not chosen:** Revocations first. An operator who revokes their own key together with a site would then be refused the roster.
- **Cost:** Two range requests when the sample's parameters change. One `renew` covers about 60,000 sites, and a roster about 500,000.
- **Test:** `tests/cli/test_refused_documents.py` and `tests/administration/test_document_sizes.py`.
