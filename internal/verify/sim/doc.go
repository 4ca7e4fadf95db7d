// Package sim runs whole clusters of real nodes inside a testing/synctest bubble, on the network of
// package simnet, the disks of package simdisk and clocks that can be wrong. It holds only tests:
// seeded runs under random faults, judged by the checker of package faults, and scenarios that each
// set up one case. docs/testing.md says how to run and replay them.
package sim
