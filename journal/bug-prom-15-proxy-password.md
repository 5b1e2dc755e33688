# PROM-15: A proxy password outside ASCII was sent wrongly

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** The proxy got other bytes, or the site crashed.
- **Cause:** aiohttp decodes a URL's credentials as UTF-8, and sends them as Latin-1.
- **Fix:** They are percent-decoded as Latin-1, which maps each byte to itself.
- **Test:** `tests/site/test_proxy.py`: `test_proxy_gets_the_percent_decoded_bytes`.
- **Cost:** A proxy that expects Latin-1 needs those bytes in the URL, such as `%E4`.
