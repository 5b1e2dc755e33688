# The simulator's degradations, cost figures and scale

Figures are from a shared 32-core virtual machine with a load average of 30 to 170, so CPU times are inflated and wall times are upper bounds.

## A slow disk without root

The fault has to reach etcd, and must need neither root nor a hook in the coordinator.

| Option | Verdict |
| --- | --- |
| `LD_PRELOAD` | etcd is a Go program, and makes its system calls without libc. |
| FUSE, `dm-delay`, cgroup I/O limits | They need root or a mount helper. |
| `ptrace` | It stops a process at every signal, and conflicts with the `pause` action. |
| **A seccomp filter with user notification** | It is inherited by every child, needs no privilege, and costs nothing for other system calls. |

Only the last was built. A server process delays the notification and then lets the kernel run the call. It is outside the node's
process group, so a pause does not stop it and its CPU time is not the coordinator's.

## A throttle for all traffic of a node

Peers pass one proxy and sites pass several others, in different processes. Forwarding the site port through the peers' proxy
would have copied every upload twice. Instead, all proxies reserve time on the node's link in one memory-mapped file, under a lock that only a throttled node takes.

A reservation is 2 ms of the link, or one Ethernet segment. With the 40 ms of a site's link, a heartbeat would wait 8 s behind 200 uploads, where a real queue
holds it for a fraction of a second. The first version also let a read that began before the throttle reserve its whole 256 KiB at once.

## Bytes between replicas

A counting proxy would slow the publication that the same run measures, and `/proc/PID/io` mixes sockets with files. The kernel's counters for each accepted
connection on the peer ports cost one netlink dump for each sample. A connection's last bytes before its close are missed.

That dump and the scan of all processes cost 0.2 cores at five samples a second, so a long round is now sampled once a second.

## The cost of shaping

With 600 of 2,400 sites and 2M parameters, the proxies and the director used 105 core-seconds in a round in which the coordinator used 117. The bytes were not the cause:
two thirds of a proxy's samples were in the event loop itself. Each quantum took two timers, a queue, and a registration of the socket. One edge-triggered epoll instance
and a 4 ms tick replace them.

With 48 uploads and 300 heartbeat connections, a proxy used 6.7 and 6.5 ms of CPU for each 10 Mbit before, and 4.2 and 4.5 ms after. A third pair of runs was
starved of CPU. The guess had been a gain of several times.

The quantum stays at 40 ms. A longer one would be cheaper, but would also save the coordinator reads that it pays for on a real link.

The first relay relied on the close of a socket to unregister it. Another task closes one of the two, so a tick in between crashed the proxy in one of three loaded runs.

## 24,000 sites on shaped links

`alliance-6000.toml` passed only after the changes in `overload.md`. Four earlier starts of its first two rounds each had about 20 of the cores, and none opened an attempt. Each row adds to those above it.

| Change | Result |
| --- | --- |
| Processes sized for four connections a site; a source address for each site | A proxy ran out of descriptors within a minute. It holds an abandoned connection until the node closes it. |
| Sizes for eight; sites start as the nodes accept them; a proxy survives the limit | No attempt after 4 minutes. There were 200,000 established sockets, the workers' accept queues were full, and `status` timed out. |
| A worker serves its newest connection first, and closes abandoned ones without a handshake | The accept queues were empty after a minute. 2,100 sites were connected after 3.5 minutes, and the site processes spent most of their time on handshakes. |
| A site process starts one connection in each iteration of its loop, the newest first | 23,900 sites were connected after 90 s. A minute later, 4,800 were. |

The third row is a fault of the product: a first-in, first-out queue that is longer than the clients' timeout does no useful work. The others are the simulator's. The
remaining collapse was unexplained then. In the third run, the first sample's link probes were under way during it. These contribute:

- A site that misses replies for 3 s opens up to three connections every 5 s, and waits longer only if nodes refuse it promptly. A longer timeout after all nodes were silent is the next thing to measure.
- With autogroup scheduling, Linux gives each session the same CPU share, so each of the 64 site and proxy processes weighed as much as a whole replica. They now share one
  session in a scenario of this size. That was switched off in these runs, where other work on the machine would have starved them, so its gain is not measured.

## Open files in the soak

A soak of 1,000 versions had failed with a growth of 13 open files against a limit of 10. A run with seed 5 failed again, with 12, while a second sampler
classified the descriptors of all replicas every second. Medians by quarter:

| Descriptors | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The measured replica, all | 171 | 173 | 173 | 181 |
| Its files | 41 | 41 | 41 | 41 |
| Its connections from sites | 39 | 37 | 39 | 43 |
| Its links between cores and workers, which are more while it leads | 28 | 30 | 30 | 32 |
| Connections from sites, on all replicas | 85 | 75 | 75 | 75 |
| All replicas, all | 472 | 466 | 463 | 464 |

Nothing leaks. The measured replica is the only one that is never killed, so the others' sites move to it, and it led 69% of the last quarter against 62% of the second.
The earlier guess, too few samples, was wrong. The table below has the range of the median over every window of a quarter's length after the first quarter.

| Statistic | Range |
| --- | --- |
| The replica's descriptors, after each recovery (the old check) | 12 |
| The same, every second | 12 |
| With the other replicas' site connections, every second | 13.5, because a killed replica has none |
| **With the other replicas' site connections, after each recovery** | 7 |
| Without any site connection | 5.5, but it would miss a leak of those |

The limit and the sampling times are unchanged, and every descriptor of the replica still counts once, so a leak of any kind adds to the new figure what it added to the old.
A soak of 400 versions passes it, with quarters of 226, 221, 218 and 203. That fall exceeds the limit, so with 15 samples in a quarter the figure is still noisy.
Such a fall could also hide a leak of the same size, so the soak applies the same limit to the count without any site connection as well.
