# HANG-151: After a recovery, the return to 0.2.0 or 0.3.0 never trains

- **Found by:** An independent test of the operator's tools, with each release's own programs.
- **How it showed:** Upgrade, `restore` or `recover`, one attempt, and then `docs/operating/downgrade.md` as written. All versions could be read, but every attempt aborted: `attempt is 1000008673675, expected at most 999999999999`.
- **Cause:** After a recovery, attempts are numbered from 10^12 + 1, and they name directories in `data/blobs`. The earlier releases' `restore` continues above the highest such directory. 0.1.0 and 0.4.0 are not affected.
- **Fix:** The earlier releases cannot change, so the procedure does. Its step 3 also moves `data/blobs` out. The backup holds everything that the restore needs.
- **Test:** The suite has those releases' data, but not their programs, so it has no test of this. The independent test's script follows the manual, trains with 0.3.0, and upgrades again. It exits with 1 under the old step, and with 0 under the new one.
