# Shares of leaders that follow each node's speed

## The questions for separate machines

Processes on one machine share its cores and its disk, so none is slower than the rest for its host's sake, and a returning node's traffic fills no link.
Do shares by speed use the cores that idle on nine machines, healthy and with a zone cut off? Do they settle? What makes the bad second of a return there, and why do leaders change with no fault?
