# Many machines

## Problem

The cluster had run only on one machine. The goals were 80% of a core's rate at 48 machines, the bad day at its true size, and a thousand
machines. [The sizing guide](../docs/sizing.md#measurements) has the results. Most ran once, within one hour, so this page has causes for few of the misses.

## Connections grew with the square

Reading the code showed it before any run. Clients asked the nodes in turn, and a node that was asked for an audit called every other.

| Option | Verdict |
| --- | --- |
| Clients keep to a few nodes | Built, with eight. It does nothing for callers behind a load balancer, and one core still sends a thousand messages a page |
| Relays in a square, so that a node calls 2√N others | Built, above 64 nodes. At 991 the median node had 152 open files |
| Relay writes too | Only reasoned about. A relay's own repeats would get round the fence between attempts |

Direct calls were never run at 991, so the relays' gain in time is not measured. Calls to one group, and the status, stayed direct, as a star has only N connections.
That was the wrong guess: a star opens them all at once, and one core cannot finish a thousand handshakes within the 1 s that each is given. In a trial that asked 64 at a time,
one node found all 986 live ones in 9 s, and in 0.7 s once connected. The status now asks that way. The rollback's home still needs the cure.

## Small parts

On 48 nodes a job's batch reached each as ten items, in a request of its own, which the node took for a person's. Parts now share requests and are marked as bulk.
These are single runs at peak, on 48 two-core machines with 16 clients:

| Jobs' parts wait up to | People's calls wait up to | Beat | Changes a second | Staff median, ms |
| --- | --- | --- | --- | --- |
| 0 | 2 ms | 2 ms | 70,300 | 175 |
| 20 ms (chosen) | 2 ms | 2 ms | 80,600; 80,300 | 111; 177 |
| 200 ms | 2 ms | 2 ms | 81,100 | 160 |
| 200 ms | 10 ms | 8 ms, and from a quarter of the load | 107,700 | 201 |

The guess was that jobs' parts were the main cost. Sharing them gained only a seventh. The profile was flat, with a quarter in system calls, and the tunnels took as
much again as the node. What is left is people's single calls and the replicas' beats. The last row shows that waiting longer buys a third, which is
far from the goal, and ten reads in a row would then break the staff's gate. It was a trial with other constants, and was not kept.

Not tried: a beat that follows the probes' round trip, one connection for both directions of a link, and reads without a probe.

## Moves under an even load

Two faults showed only with real loads. After a doubling, new replicas averaged their load up from zero, so the groups that had stayed looked hot and
were moved. And during undos on 48 and 64 machines, replicas of up to a gigabyte were moved, most likely because the trace's rows made the home look hot for the 30 s that
were averaged. Only a leader that has led for the whole window now reports a load, and the window is ten minutes. The undo on 991 machines moved nothing for load, but was over before any
leader had led that long.

## The number of groups

Spare groups cost less than feared: 17% more CPU with 8 for each node, and 29% with 32. The default stays at two, and `recant init` and the status say what that allows.
