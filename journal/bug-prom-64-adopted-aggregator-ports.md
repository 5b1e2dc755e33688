# PROM-64: the successor of an adopted aggregator got default ports

- **Found by:** A lead that a model reproduced in the test below.
- **Symptom:** A restored authority adopted an aggregator at port 8445. Its successor had the other ports from 8444 on, one of them twice.
- **Cause:** The adoption took only the site port from the certificate.
- **Fix:** It derives the consecutive ports. A certificate from before 0.3.0 names no port and the cluster stores none, so that successor still gets 8443.
  It works there, because it announces its address, and the command prints the port.
- **Test:** `test_successor_of_an_adopted_aggregator_keeps_its_ports`.
- **Cost:** None.
