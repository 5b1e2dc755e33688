# PROM-55: an aggregator with an edited site port got no site, and `status` said healthy

- **Found by:** A lead that a model reproduced with a replica, an aggregator and 8 sites.
- **Symptom:** The aggregator had 6 sites. After an edit of its ports in `address` and `listen_ports` it had none, without a warning in `status`.
- **Cause:** Sites use an announced node only at the address in its certificate. The other nodes never use the site port, so their
  probes passed. They do use the host and the other ports.
- **Fix:** `coordinator run` and `cluster up` refuse an aggregator whose `address.ports.site` is not its certificate's, and name the remedy.
  `listen_ports` may still differ, and a certificate from before 0.3.0 names no port.
- **Test:** `test_aggregator_refuses_a_site_port_that_its_certificate_lacks`.
- **Cost:** Such an aggregator is also refused if every `client.json` lists its new port.
