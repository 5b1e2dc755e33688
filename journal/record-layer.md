# A TLS record layer outside OpenSSL

## Problem

In a round of `alliance.toml` that cost cores and workers 253 core-seconds, the workers spent 21 in the `cryptography` wheel, 13 in libc and 20 in socket calls.
AES-GCM itself was about 6. OpenSSL reads each 16 KiB record with two system calls, writes it with one, and copies it once. The wheel's binding has no read-ahead.

## Options

| Option | Verdict |
| --- | --- |
| Memory BIOs | No gain; see `coordinator-cpu.md` |
| Kernel TLS | The measured kernel lacks it. |
| A C loop around `SSL_read` | Not built. It keeps the system calls and the copy, and saves only the interpreter's part of one call for each record. |
| A C record layer | Not built. The wheel exports no cipher function. The system's OpenSSL 3.0 has no VAES, and its cipher would cost more than the saved calls. |
| A record layer in Python, with the wheel's `AESGCM.decrypt_into` | Built in ed476946, and reverted in 8d3561fc |

That commit runs the handshake in OpenSSL, takes the traffic secrets from its key log, and moves 256 KiB with each system call. It passed the transport's tests.

## Measurement

A loop over one buffer took 0.14 s for each GB to encrypt and 0.16 to decrypt, against 0.05 for one call on 2 MiB. From that I expected 20 core-seconds a round.

`benchmarks/transfer_cost.py`, both servers at once on one processor of a machine at a load of 50. The figures are core-seconds for each GB, handshakes included.

| Transfer | OpenSSL's records | Python's |
| --- | --- | --- |
| Upload at 20 Mbps | 0.85, 1.06 | 0.80, 1.02 |
| Upload at 5 Mbps | 1.33, 2.08 | 1.23, 2.16 |
| Download at 100 Mbps | 0.81, 1.01 | 0.84, 1.12 |
| Download at 20 Mbps | 1.07, 1.12 | 1.17, 1.30 |

The second round of a sixth of the main job took 65.4 core-seconds before and 65.6 after.

The kernel's share of an upload fell from 30 to 17%, and libc's from 16 to 7%. But the interpreter and the setup of each AEAD call took all of that back.
Both slow down far more than a system call does on a busy machine, which the tight loop had hidden. Without a gain, it is not worth owning a part of TLS.

What remained is `receive_chunk`, which reads a chunk only once it has arrived (`control-path-cost.md`).
