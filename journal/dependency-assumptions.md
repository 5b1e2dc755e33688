# What the code assumes about its libraries

The TLS transport replaces code that asyncio normally supplies, and the lower bounds in `pyproject.toml` had never
been installed. Each assumption was compared with the library's source and then tested; the tests are in
`tests/transport/`.

## Assumptions that were wrong

| Assumption | Actual behaviour | Change |
| --- | --- | --- |
| A reader is called while its socket is readable. | After `POLLERR`, uvloop calls it once and drops it. With 100 records before a reset, 16 were read and the connection stayed open. | Read `SO_ERROR` after a full batch: 0.5 µs for up to 256 KiB. |
| A finished handshake means a live socket. | It also succeeds when a reset follows the client's last message, and the new reader joined the poll that uvloop then dropped. | Remove the handshake's reader first. |
| An error belongs to one connection. | pyOpenSSL leaves a failed write in the thread's error queue. With OpenSSL 3.5.2 the next read closed a healthy connection; with 4.1.1 its EOF became a reset. | Clear the queue when a connection ends. |
| The handshake timeout bounds unauthenticated connections. | It bounds only their age. | Keep at most 4,096, or a quarter of the descriptor limit; drop the oldest. |
| `sock_read` bounds a stalled upload. | aiohttp starts it after the body's last byte. | A timeout for each write, which excludes the time spent producing the chunk. |
| aiohttp does not repeat a streamed request. | 3.14.3 repeats a PUT whose iterator is partly consumed. | Require 3.14.4. |
| aiohttp omits the body of a HEAD response. | `StreamResponse.write` sends it. | Return before the first write. |
| One process finds a corrupt blob. | A second reader's rename failed, or moved the repaired copy away. | Compare the inode first. |

The first versions of two tests passed on the faulty code. A reset discards what the client has not sent, so the test
must wait for acknowledgements. On OpenSSL 4.1.1 the stale error shows only at the other connection's EOF.

Rescheduling the reader with `call_soon` would also detect the reset, but it adds a second path into the read loop.

## Assumptions that held

- Partial writes and retries of `SSL_write`, flow control, descriptor reuse and recovery from `EMFILE`.
- A key update requested by `openssl s_client` during a blocked 20 MB write (one manual run).
- Files of all 13 dtypes, with padding, metadata, empty, scalar and unaligned tensors, load in `Model`,
  `safetensors.numpy` and `safetensors.torch` 0.8.0. `Model` alone accepts more than the library does, such as
  metadata that is not a string, because Python's JSON parser is more lenient.

## Not changed

- `close` does not drain unread input, so the peer may get a reset. aiohttp drains a refused body for 1 s first, and
  a lost refusal is a retry. Draining would keep descriptors that the limit for each client no longer counts.
- EOF discards unsent output. No client half-closes, and aiohttp cancels the handler at EOF anyway.

## Size of the state record

Synthetic states, against the limit of 1 MiB for a transaction:

| Sample size | State | Result |
| --- | --- | --- |
| 600 | 600 share tables, 4,096 tensors, 16 revealed sets, 16 nodes | 220 KB |
| 2,560 | One share table for each upload | Over the limit |
| 10,000 | 714 share tables | Over the limit |
| 65,535 | 51 share tables, or 2 revealed sets, or a third of the sample excluded | Over the limit |

## Minimum versions

| Package | Was | Is | Reason |
| --- | --- | --- | --- |
| aiohttp | 3.12 | 3.14.4, below 4 | The repeated PUT. `ProxyConnector` overrides private methods. |
| NumPy | 2.0 | 2.2 | `np.finfo[...]` fails at import on 2.0 and 2.1. |
| Typer | 0.15 | 0.16 | `--help` fails with Click 8.5. |
| cryptography, yarl | 44, 1.17 | 45.0.7, 1.25.1 | pyOpenSSL 25.2 and aiohttp 3.14.4 require them. |

With every dependency at its minimum, 801 selected tests passed on Python 3.11. With the newest versions, 345 passed on
3.12.1 and on 3.13.0; one of them exceeded a 120 s limit on an overloaded machine and passed alone. The fault and
integration suites and the extras were not run in these environments.

## Second audit: etcd's log, the parser bypass and versions

| Assumption | Actual behaviour | Change |
| --- | --- | --- |
| A torn log entry ends beyond the file or does not parse. | Segments are preallocated, so its prefix is intact and later sectors are zero. The reader counted it and etcd truncates it, with the commit index that an override had appended. With such a log staged, a real etcd lost an acknowledged write. The disk guard could also take a shorter log for the longest. | etcd's rule: a zero sector and a wrong checksum. CRC-32C in Python is slow, so only frames after the last synced batch are checked. |
| A snapshot record extends the log. | `ValidSnapshotEntries` ignores one above the commit index. | The same rule. An override still commits it. |
| A mapped segment keeps its size. | etcd truncates it while peers request the position. A staged truncation raised SIGBUS. | Buffered reads. |
| Any etcd from 3.4 on works. | By its changelog and pull requests, 3.7 removes the `--experimental-*` flags, and before 3.4.14 `--force-new-cluster` panics after a learner. Two exits count as corrupt data. | Check `etcd --version`. |
| No client follows redirects. | `ws_connect` does, even to `http://`. | A client middleware refuses them. |
| Only `timeout_seconds` limits an etcd request. | The session's default of 300 s is below the 600 s for defragmentation. | No session timeout. |
| safetensors 0.5 suffices. | It lacks `offset_keys`, so the simulator's oracle failed. The first audit ran no simulation at the minimum versions. | Require 0.6.1. |

These held:

- `iterate_body` drains aiohttp's buffer and starts the bypass without an `await` between them.
- Failed signatures, tags, key exchanges and parsing in `cryptography` 45.0.7 and 51.0.1 leave OpenSSL's error queue empty.
- The TLS tests pass on all eight available releases of pyOpenSSL from 25.2.0 to 26.5.1, and the transport tests on aiohttp
  3.14.4 and 3.14.5. The upper bounds still admit future minor releases, which may change private names.
- `Model` is still more lenient than safetensors, but `secagg init` refuses a file that the library cannot load.

With every dependency at its minimum, about 350 selected tests passed, among them the accuracy tests and one fault case.
On etcd 3.5.30, the storage and cluster tests, the lost-disk tests and two fault cases passed (117); on 3.4.16, the storage and
log tests (45). No build of 3.6 was available.
