# HANG-153: After a return to 0.4.0 and a second upgrade, a revocation stops training

- **Found by:** An independent test of the fix of SEC-72, of which it is a regression.
- **How it showed:** Upgrade, recover, change the roster three times, return to 0.4.0, upgrade again, and revoke a site. Every attempt aborted with `too_few_keys`, and the remedy in the sites' logs changed nothing.
- **Cause:** The return deletes the guards, so no site reports the used incarnation, and 0.4.0's restore starts it again. But it kept `roster.bin`. That lost roster had the higher serial, so it was never replaced, and each new revocation contradicted it.
- **Fix:** The return deletes `roster.bin` with the guards. The error names that remedy too, for federations that have returned under an earlier manual.
- **Test:** The suite does not run earlier releases' programs. The independent test's script follows the manual: it exits with 1 under the old step, and with 0 under the new one.
