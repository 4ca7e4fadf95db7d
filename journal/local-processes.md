# Knowing that a PID is still our node

`recant local stop` may run days after `local up`, so the PID in `cluster.json` may belong to another
program by then. A node killed by a script may also linger as a zombie, which `kill -0` calls alive.

Reading `/proc/PID/cmdline` answers both, but only on Linux, and a path in a command line stops matching
when the folder is reached by another name. That option was only reasoned about.

Instead the starter locks `NAME/pid` with `flock`, and the node inherits the descriptor. The kernel drops
the lock when the process dies, reaped or not. The same lock refuses a second start. A test writes a live
bystander's PID into the file and checks that `Kill` and `Down` leave it alone.

Two consequences shaped `Start`. A script that sends SIGKILL and starts the node at once can find the lock
still held, so `Start` waits until the old process either answers or is gone. And a stopped node keeps its
last PID in `cluster.json` rather than 0, because a script that signals PID 0 kills its own process group.

## Free ports

The first version asked the kernel for ports by listening on port 0. On a busy machine, 3 of about 40
scripted clusters then failed to start: another socket had been given the port before the node bound it.
Ports are now drawn at random from below the kernel's own range, where only another such draw competes.
