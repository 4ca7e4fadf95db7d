package hlc

import "time"

// Agreed returns the agreed time, once it is Known. Unlike Now, it does not follow versions that are ahead of that.
func (c *Clock) Agreed() time.Time { return c.physical().Time() }
