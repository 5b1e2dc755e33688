# A bad day on separate machines

## The question for separate machines

One machine has no TCP congestion at a node's link, no disk per replica, and too few cores for four jobs at full size. The weights and the prefetch rules rest on signals of a full link that only real queues produce.
So: with real TCP in three regions, does the main job stay within 430 s while one replica's link or disk is capped, or the leader is cut off, and do four jobs keep their period after the leader's loss?
A round takes 7 minutes, so two deployments of the main job and one of four jobs run side by side, each on the fewest machines that earlier runs found sufficient: 55 machines with 242 cores.
