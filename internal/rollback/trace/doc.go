// Package trace finds the changes that were built on a rollback's targets.
//
// Each group traces its own keys, in a Part. What it keeps of a key is the spans of versions over which
// the key's state stays the same (span.go). Saved as rows, the spans are at once the checkpoint, the
// overflow from memory, and the group's conflict list in key order as of any moment up to the watermark.
//
// A Driver moves all the parts from one watermark to the next, a step at a time (step.go). A step has two
// halves. In the first, the groups learn which versions are tainted. Each follows taint along its own keys, and
// names the versions that it has found. The driver passes those on, each group looks for their readers, and so
// on in rounds. Taint only grows, so the order does not matter, and it has all been found when a round brings no
// news. In the second half each group takes the events that taint reached, in version order, and makes its spans
// (taint.go). The driver keeps nothing of any key.
//
// A group comes by a step's events in one of two ways, and both give the same spans. A search (search.go) asks
// the indexes, and costs what the damage costs. Where history is short, or much of it is damaged, it is cheaper
// to read all of it, a window at a time (window.go). The driver chooses by time (choice.go).
//
// Spans follow from history alone, so nothing of a step is durable. A group that loses its part of a search does that
// part again (party.go). If it loses a window, the driver begins again from the lowest watermark, and the groups that
// are ahead take no event twice.
package trace
