# SEC-67: A revoked organization's invited sites could still enroll

- **Found by:** An independent test of access control, run by a model.
- **How it showed:** After `revoke --organization Acme`, the documented `approve requests/` enrolled acme-2 without a word.
- **Cause:** A revocation read and changed only the roster, and approval took the organization from the invitations.
- **Fix:** A revocation withdraws invitations too, by organization or by ID, and records those IDs. A record of 0.4.0 or from a backup can still hold the invitations, so `approve` also refuses an invited site
  whose organization has only revoked sites, as it does a recorded ID. Only `--replace-key` admits either, as for any revoked site.
- **Wrong guess:** Deleting the invitation suffices. An independent test then enrolled that site as an unlisted one, with `--organization` for another site, or with the original roster file.
- **Cost:** That option is also needed after an organization's only enrolled site was revoked by its ID.
- **Test:** `test_revocation_withdraws_invitations` and `test_invitation_that_outlived_its_organization_needs_the_option`.
