# The length of CI

CI took 1,737 to 1,783 s on 32 cores. The aim is about 1,200, so that a commit can be tried more than once before it is handed in.

| Part | Time |
| --- | --- |
| Installing, building, vetting and linting, one after another | About 350 s |
| The three stages of real clusters, on eight cores each | About 820, 920 and 1,230 s |
| The simulation, plain | 1,926 core-seconds |
| The simulation under the race detector: quick tests, tests with many seeds, other slow tests | 1,410, 3,124 and 9,324 core-seconds |

| Option | Outcome |
| --- | --- |
| Simulations on the idle time of the other stages' cores | Not tried. Clusters that are held to limits in real time have failed beside such load before |
| Builds and installs side by side | Taken |
| The raced drill on the simulation's cores | Taken. It moves 260 s off the longest stage |
| Slow scenarios of the simulation once, in the plain build | Taken. By arithmetic it saves 290 s of all 32 cores |

Every test still runs at full length. The seeded runs, which mix faults and requests, still run under the race detector too.

The last option has a cost. The race detector also shuffles the order of goroutines, and the raced `TestALostZoneFailsNoSaveAndDelaysNoneForLong`
found a real bug in the Go client that way, in 3 runs of 104. `RACE_ALL=1 .ci/run` runs those scenarios raced too.

With the standby, replay and the undo's model it was back at 1,680 to 1,750 s. The model then left the race detector's stage but for a small form, which took that package from 686 s to 68.
The archives of earlier formats, 340 s on one core, moved from the longest stage to the simulation's cores.
