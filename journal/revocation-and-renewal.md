# Revocation, the command log and renewal

## Problem

In a trial of release 0.1.0, a copy of the operator's directory still paused training and waived the retry
rule after `renew --operator`, and the log named neither the operator nor the values. A replaced node's disk
stayed valid for two years. Sites' certificates expired without a warning, and each site needed a manual
`install`.

## What a revocation names

| Option | Why not |
| --- | --- |
| An X.509 revocation list everywhere | It names serial numbers. 0.1.0 recorded no operator certificate, and only each node's newest, so a stolen key with an earlier certificate would have stayed valid. |
| A signed list of the permitted keys | A site or node with an outdated list would refuse a legitimate replacement, which may be the only node that can update it. |
| One signed list with a serial number, like the roster | An authority and a cluster that are both restored from backups sign a second list with the same number, and one of the two revocations is lost. |
| **One signed entry for each key, merged by union** | Chosen. There is no order to get wrong. Each entry is a file, so the processes of a node need no lock. |

The files are outside `data/`, because `restore` replaces that directory and would otherwise readmit a
stolen key until the next `authority sync`.

Python's `ssl` has no verification callback, so a subclass of `SSLObject` checks the key after the handshake.
It covers asyncio and uvloop, and both ends. Overriding `read` to end open connections would have put
Python code on every transfer. Writing end-of-file to the connection's input BIO costs nothing until a revocation.

## etcd

Its source (`checkCRL` in `listener_tls.go`) reads the file on each accepted connection and compares serial
numbers. It verifies neither the signature nor the dates, so a node builds the file from the signed entries, and
the authority needs no second format. A missing file refuses every connection, so the flags are passed only once
there is an entry. With 3.4.23, both ports closed the revoked certificate's connections, also with
`--experimental-peer-skip-client-san-verification`.

The flags alone are not enough. etcd checks nothing on the connections that it opens. The first design overlooked
that: after both other members had restarted with the list, a revoked member that kept running was still a voter, and
returned a value written afterward. So the first reachable supervisor removes the member, once for each revocation. Removing it whenever its name is revoked and absent would also have removed
a successor that is merely down.

Restarting all processes of a node on a revocation would have been simpler than closing single connections, but all
nodes learn of it at once, so every site would reconnect and the open attempt would be at risk.

## The command log

A record commits in the command's transaction, under the state's sequence number. A counter of its own would have been
reset by `recover --version` while the records stay, and the next command would then conflict forever. The sequence
number already jumps past every lost history.

## Renewal

| Option | Why not |
| --- | --- |
| Nodes hold the CA's key and renew on request | A node could then enroll operators, and a revoked site could be renewed. |
| Sites poll for a certificate | One more TLS handshake for each site and poll. |
| **The authority uploads all certificates as one blob, and nodes push each on the control connection** | Chosen. It costs nothing until a renewal, and then about 0.5 KB for each session. |

A site does not hold the client CA, and directories of 0.1.0 had to keep working. So the authority signs each
certificate again with the key that sites already trust. Otherwise a node could make a site overwrite its only certificate with a useless one.

The warning counts what sites report, not what the authority issued, so it also shows a site that could not write
its file. One command carries at most 32 MiB, which is about 60,000 certificates.

## Passphrase

Encrypted PKCS #8 from `cryptography` offers no memory-hard key derivation, and three files cannot change their passphrase
atomically. One file, with libsodium's Argon2id and secret box, does both.
