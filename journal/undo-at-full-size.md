# The undo at full size, with faults

## The questions

Since [the last run](where-time-goes.md) the search has [lost its barriers](search-without-barriers.md), leaders [wait out stalls and follow speed](shares-of-leaders.md), and the scrub is paced.
None of that has met 2 billion records, which only about 72 machines can hold, with 25 more for the checker's log.

1. **Are 3 million changes undone and listed in 60 s, with no work dropped and every answer right,** while a node loses power among the reverts and a zone is cut off?
2. **Which steps take the time,** and what does a zone's loss cost when it falls in the search?
3. **Do leaders still change with no fault?** Do saves still wait for many seconds, and is work dropped?
4. **How long does an emptied node take to vote?**
