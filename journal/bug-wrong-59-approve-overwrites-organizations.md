# WRONG-59: `approve --organization` overwrote the roster's organizations

- **Found by:** An independent test of the manual, run by a model.
- **How it showed:** Following step 3 of the enrollment put 8 sites of 7 companies under one name, with exit code 0.
- **Cause:** The option made a row for every request.
- **Fix:** It applies only to sites without another organization, and is refused if that leaves none. Only a row of `--roster`, or `authority add`, moves a site, and each move is printed.
- **Cost:** A script that moved a site with the option now needs a roster file.
- **Test:** `test_option_names_only_the_organization_of_unlisted_sites` and `test_only_a_roster_file_moves_a_site`.
